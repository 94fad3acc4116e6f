package org.reachline.states.zones;

/**
 * Takes zones into other rows. Each of those gets the value of a former row, and is then lowered to its stop.
 *
 * @param rows the former row for each. So a 0 resets a clock, and a row may be repeated.
 * @param phase in the new rows
 */
public record RowMap(int[] rows, long[] stops, Phase phase) {}
