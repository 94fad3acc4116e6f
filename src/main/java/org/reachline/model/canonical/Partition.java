package org.reachline.model.canonical;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Vertices in a row, cut into cells of those not yet told apart. A cell is named by the position at which it starts.
 *
 * @param order the vertex at each position
 * @param positions the position of each vertex
 * @param cells the cell of each vertex
 * @param cellEnds for each cell, the position after its last vertex
 * @param splits each cell that was split and its end before that, oldest first
 */
record Partition(int[] order, int[] positions, int[] cells, int[] cellEnds, IntArrayList splits) {
    /** Returns the partition with all vertices in one cell. */
    static Partition unit(int vertexCount) {
        int[] order = IntStream.range(0, vertexCount).toArray();
        int[] cellEnds = new int[vertexCount];
        Arrays.fill(cellEnds, vertexCount);
        return new Partition(order, order.clone(), new int[vertexCount], cellEnds, new IntArrayList(2 * vertexCount));
    }

    /** Joins cells again until {@link #splits} has an earlier size. The vertices of a cell may then stand in another order. */
    void undoSplits(int size) {
        while (splits.size() > size) {
            int end = splits.popInt();
            int cell = splits.popInt();
            for (int position = cellEnds[cell]; position < end; position++) {
                cells[order[position]] = cell;
            }
            cellEnds[cell] = end;
        }
    }

    /** Returns the first cell of several vertices, looking from the cell {@code from} on, or -1 if there is none. */
    int firstOpenCell(int from) {
        for (int cell = from; cell < order.length; cell++) {
            if (cellEnds[cell] > cell + 1) {
                return cell;
            }
        }
        return -1;
    }

    /** Puts a vertex at a position, and the vertex from there in its place. */
    void swapInto(int vertex, int position) {
        int other = order[position];
        order[positions[vertex]] = other;
        positions[other] = positions[vertex];
        order[position] = vertex;
        positions[vertex] = position;
    }
}
