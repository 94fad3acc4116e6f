package org.reachline.model.canonical;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import org.reachline.model.ordering.DisjointSets;

/** Which vertices of one cell the known automorphisms exchange. Not thread-safe. */
final class Orbits {
    private final int[] members;
    private final Int2IntMap indexes = new Int2IntOpenHashMap();
    private final DisjointSets orbits;

    Orbits(int[] members) {
        this.members = members;
        orbits = new DisjointSets(members.length);
    }

    /** Takes in the automorphism from one order of all vertices to another. It maps the cell onto itself. */
    void merge(Partition from, int[] to) {
        for (int index = indexes.size(); index < members.length; index++) {
            indexes.put(members[index], index);
        }
        for (int index = 0; index < members.length; index++) {
            orbits.join(index, indexes.getOrDefault(to[from.positions()[members[index]]], index));
        }
    }

    /** Whether no earlier member is of the same orbit. */
    boolean isFirst(int index) {
        return orbits.leastWith(index) == index;
    }
}
