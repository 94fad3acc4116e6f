package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.ClockSets;

/**
 * One owner's part of a set of states: for each own marking, a part of its visited set. Most sets have all or none of each
 * marking's states, and then take only a bit for it. One thread uses it at a time.
 */
final class StateColumn implements ClockSets.Roots {
    /** The markings of which it has some states. */
    final MarkingBits present;

    private final OwnMarkings markings;
    private final MemoryAccount memory;
    /** The states of those that it has only in part. It is empty until there is one. */
    private int[] parts = {};

    /** It begins empty. */
    StateColumn(OwnMarkings markings, MemoryAccount memory) {
        this.markings = markings;
        this.memory = memory;
        present = new MarkingBits(markings.count, memory);
    }

    static StateColumn ofAll(OwnMarkings markings, MemoryAccount memory) {
        StateColumn all = new StateColumn(markings, memory);
        Arrays.fill(all.present.words, -1);
        all.present.words[markings.count / Long.SIZE] = (1L << markings.count) - 1;
        return all;
    }

    int get(int marking) {
        return !has(marking)
                ? EMPTY
                : hasParts() && parts[marking] != EMPTY ? parts[marking] : markings.visited[marking];
    }

    boolean has(int marking) {
        return present.get(marking);
    }

    boolean hasAllOf(int marking) {
        return has(marking) && (!hasParts() || parts[marking] == EMPTY);
    }

    /** Whether it has some marking only in part. */
    boolean hasParts() {
        return parts.length > 0;
    }

    boolean isEmpty() {
        return present.nextFrom(0) >= markings.count;
    }

    /** Gives a marking its states, which are interned. */
    void put(int marking, int states) {
        if (states != EMPTY) {
            present.set(marking);
            if (states != markings.visited[marking]) {
                parts = hasParts() ? parts : memory.newInts(markings.count);
                parts[marking] = states;
            }
        }
    }

    @Override
    public void update(IntUnaryOperator keep) {
        IntColumn.update(parts, keep);
    }

    void free() {
        present.free();
        memory.free(parts);
    }
}
