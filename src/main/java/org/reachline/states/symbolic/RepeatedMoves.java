package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.HashCommon;
import org.reachline.states.clocks.Prefetch;

/**
 * Finds most of the moves that ask the same of the same set as an earlier one. Markings that are expanded together often
 * share a set that the memo does not know yet. One thread uses it at a time.
 */
final class RepeatedMoves {
    /** The latest move for each hash. It is never cleared, since every match is checked. */
    private final int[] latest = new int[4 * Prefetch.AT_ONCE];

    private final int[] repeats = new int[Prefetch.AT_ONCE];
    private final int[] originals = new int[Prefetch.AT_ONCE];
    private int size;

    /** Takes the repeats out of a few moves, which are listed in their order, and returns how many are left. */
    int setAside(StateSets from, Moves moves, int[] listed, int count) {
        size = 0;
        for (int index = 0; index < count; index++) {
            int move = listed[index];
            int source = moves.sources[move];
            int hash = HashCommon.mix(
                    HashCommon.mix(from.sets[source] + (from.shapeIds[source] << 16)) + moves.effects[move]);
            int earlier = latest[hash & latest.length - 1];
            if (earlier < move
                    && moves.effects[earlier] == moves.effects[move]
                    && from.sets[moves.sources[earlier]] == from.sets[source]
                    && from.shapeIds[moves.sources[earlier]] == from.shapeIds[source]) {
                repeats[size] = move;
                originals[size++] = earlier;
            } else {
                latest[hash & latest.length - 1] = move;
                listed[index - size] = move;
            }
        }
        return count - size;
    }

    /** Gives each repeat the answer in the {@link Moves#edges} of its original. */
    void copyAnswers(Moves moves) {
        for (int index = 0; index < size; index++) {
            moves.edges[repeats[index]] = moves.edges[originals[index]];
        }
    }
}
