package org.reachline.states.zones;

/**
 * Says how long ago the current turn of a scan cycle began: the value of a row, plus an offset. Any phase gives right answers, as long as all
 * sets with one label have the same. The true one gives the fewest {@link ProductForm products}.
 */
public record Phase(int row, long offset) {
    /** A turn begins now. */
    public static final Phase START = new Phase(0, 0);
}
