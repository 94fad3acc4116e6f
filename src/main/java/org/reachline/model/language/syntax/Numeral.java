package org.reachline.model.language.syntax;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;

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

    /** Converts a time such as {@code 350ms}. Throws {@link ModelException} unless the unit can hold it exactly. */
    public static Numeral ofTime(String text, @Nullable ClockUnit unit, Location location) {
        if (unit == null) {
            throw new ModelException(location, text + " is a time, so the model needs a unit, such as 'unit 1ms'");
        }
        BigInteger units = unit.count(text)
                .orElseThrow(() -> new ModelException(
                        location,
                        "%s is no whole number of the model's unit, %s. Times are never rounded: choose a finer unit"
                                .formatted(text, unit)));
        if (units.bitLength() >= Integer.SIZE) {
            throw new ModelException(
                    location,
                    "%s is longer than %s, the longest time with the unit %s"
                            .formatted(text, ClockUnit.format(Integer.MAX_VALUE, unit), unit));
        }
        return new Numeral(units.intValue(), location, Dimension.TIME);
    }
}
