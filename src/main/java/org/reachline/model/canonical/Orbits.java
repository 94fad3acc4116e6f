package org.reachline.model.canonical;

import org.reachline.model.ordering.DisjointSets;

/** Which vertices of one cell the known automorphisms exchange. Not thread-safe. */
final class Orbits {
    private final Partition partition;
    private final int cell;
    private final DisjointSets orbits;

    Orbits(Partition partition, int cell) {
        this.partition = partition;
        this.cell = cell;
        orbits = new DisjointSets(partition.cellEnds()[cell] - cell);
    }

    /** Takes in an automorphism that maps the cell onto itself. */
    void merge(int[] automorphism) {
        for (int position = cell; position < partition.cellEnds()[cell]; position++) {
            int image = partition.positions()[automorphism[partition.order()[position]]];
            orbits.join(position - cell, image - cell);
        }
    }

    /** Whether no earlier position holds a vertex of the same orbit. */
    boolean isFirst(int position) {
        return orbits.leastWith(position - cell) == position - cell;
    }
}
