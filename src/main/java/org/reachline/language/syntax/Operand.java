package org.reachline.language.syntax;

import org.reachline.model.Location;

/** A number as written, or the name of a parameter or place that stands for one. */
public sealed interface Operand permits Numeral, Reference {
    Location location();
}
