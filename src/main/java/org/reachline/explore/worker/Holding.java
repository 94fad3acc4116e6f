package org.reachline.explore.worker;

import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Ownership;
import org.reachline.explore.table.Shape;
import org.reachline.explore.table.VisitedSet;
import org.reachline.task.MemoryPool;

/**
 * The states that one worker owns. Used by that worker's thread.
 *
 * <p>When only the weights change, the visited set is kept, and only states whose owner changes are sent again. Those
 * that leave stay in the set, where they do no harm: it only ever holds states that are in some log.
 */
final class Holding implements AutoCloseable {
    private final VisitedSet visited;
    private final int words;
    private Ownership ownership;
    private @Nullable Ownership former;
    private long owned;

    Holding(Shape shape, MemoryPool memory, Ownership ownership, long expectedStates) {
        this.ownership = ownership;
        words = shape.words();
        visited = new VisitedSet(shape, memory, expectedStates);
    }

    Ownership ownership() {
        return ownership;
    }

    /**
     * Returns this worker's term in the sum of all visited states. A state that moves is taken off by its log's keeper.
     */
    long states() {
        return owned;
    }

    /** Takes on other owners, at a consistent cut. */
    void reweigh(Ownership next) {
        former = ownership;
        ownership = next;
    }

    /** Adds successors, moves those that are new to the front, and returns how many they are. */
    int keepNew(long[] states, int count) {
        int fresh = visited.keepNew(states, count);
        owned += fresh;
        return fresh;
    }

    /** Adds states that are in some log. One that comes back to a former owner is in its set already. */
    void restore(long[] states, int count) {
        int fresh = visited.keepNew(states, count);
        owned += former == null ? fresh : count;
    }

    /** Gives the sorter those of some logged states that their owners lack. */
    void sortLacking(long[] states, int from, int to, Sorter sorter) {
        Ownership before = former;
        if (before == null) {
            sorter.add(states, from, to);
            return;
        }
        for (int index = from; index < to; index++) {
            if (before.ownerOf(states, index * words) != ownership.ownerOf(states, index * words)) {
                sorter.add(states, index, index + 1);
                owned--;
            }
        }
    }

    @Override
    public void close() {
        visited.close();
    }
}
