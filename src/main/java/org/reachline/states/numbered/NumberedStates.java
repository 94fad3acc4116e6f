package org.reachline.states.numbered;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.reachline.model.State;

/**
 * A <i>block</i> of states of one marking, with consecutive ids. Each clock's values lie together, so that the work on them is a few plain loops. One thread
 * uses it.
 */
public final class NumberedStates {
    final int capacity;
    final long[] key;
    final int[] tokens;
    final IntArrayList changedPlaces = new IntArrayList();

    /** In the order of their clocks. */
    final IntArrayList clockedPlaces = new IntArrayList();

    final long[] zeros;
    long firstId;
    int size;

    private final MarkingTable table;
    private final long[][] clocks;

    NumberedStates(MarkingTable table, int capacity) {
        this.table = table;
        this.capacity = capacity;
        key = new long[table.keys.words()];
        tokens = new int[table.keys.placeCount()];
        zeros = new long[capacity];
        clocks = new long[tokens.length][];
        Arrays.fill(clocks, zeros);
        for (int place : table.timedPlaces) {
            clocks[place] = new long[capacity];
        }
    }

    public int configuration() {
        return table.configuration;
    }

    public long firstId() {
        return firstId;
    }

    public int size() {
        return size;
    }

    public int tokens(int place) {
        return tokens[place];
    }

    /** Returns the places whose tokens have changed since this object was last shown, or that have any if it never was. */
    public IntList changedPlaces() {
        return changedPlaces;
    }

    /** Returns the timed places that have tokens. */
    public IntList clockedPlaces() {
        return clockedPlaces;
    }

    /** Returns a place's clock in each state. Visitors do not change it. */
    public long[] clocks(int place) {
        return tokens[place] > 0 ? clocks[place] : zeros;
    }

    /** Returns a copy of one of the states. */
    public State state(int index) {
        return withClocksOf(index, new State(table.configuration, tokens.clone(), new long[tokens.length]));
    }

    /** Overwrites the clocks of a state with those of one in the block, and returns it. */
    State withClocksOf(int index, State state) {
        for (int place : table.timedPlaces) {
            state.clocks()[place] = clocks(place)[index];
        }
        return state;
    }
}
