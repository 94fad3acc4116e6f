package org.reachline.model.language.syntax;

import java.util.stream.Stream;
import org.reachline.model.Location;

/** A number as written, the name of a constant, parameter or place that stands for one, or arithmetic on those. */
public sealed interface Operand permits Numeral, Reference, Arithmetic {
    Location location();

    /** Returns the numbers and names that this is made of. */
    default Stream<Operand> terms() {
        return Stream.of(this);
    }
}
