package org.reachline.canonical;

import java.util.stream.IntStream;

/** Which vertices of one cell the known automorphisms exchange. A union-find over positions; not thread-safe. */
final class Orbits {
    private final Partition partition;
    private final int cell;
    private final int[] parents;

    Orbits(Partition partition, int cell) {
        this.partition = partition;
        this.cell = cell;
        parents = IntStream.range(0, partition.cellEnds()[cell] - cell).toArray();
    }

    /** Takes in an automorphism that maps the cell onto itself. */
    void merge(int[] automorphism) {
        for (int member = 0; member < parents.length; member++) {
            int image = partition.positions()[automorphism[partition.order()[cell + member]]] - cell;
            int one = root(member);
            int other = root(image);
            parents[Math.max(one, other)] = Math.min(one, other);
        }
    }

    /** Whether no earlier position holds a vertex of the same orbit. */
    boolean isFirst(int position) {
        return parents[position - cell] == position - cell;
    }

    private int root(int member) {
        int root = member;
        while (parents[root] != root) {
            parents[root] = parents[parents[root]];
            root = parents[root];
        }
        return root;
    }
}
