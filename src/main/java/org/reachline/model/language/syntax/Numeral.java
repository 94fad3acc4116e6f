package org.reachline.model.language.syntax;

import org.reachline.model.Location;

/** A number as written. A time has been converted to the model's unit. */
public record Numeral(int value, Location location, Dimension dimension) implements Operand {
    /** What a number measures. */
    public enum Dimension {
        COUNT,
        TIME,
        /** A bare 0, a value from outside the text, or an argument that is not known yet. */
        EITHER
    }

    /** For a number without a unit. */
    public Numeral(int value, Location location) {
        this(value, location, value == 0 ? Dimension.EITHER : Dimension.COUNT);
    }
}
