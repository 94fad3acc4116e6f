package org.reachline.language.syntax;

import org.reachline.model.Location;

/** A number as written. */
public record Numeral(int value, Location location) implements Operand {}
