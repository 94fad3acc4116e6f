package org.reachline.model.language.syntax;

import org.reachline.model.Location;

/** A number as written. */
public record Numeral(int value, Location location) implements Operand {}
