package org.reachline.model.canonical;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Vertices in a row, cut into cells of those not yet told apart. A cell is named by the position at which it starts.
 *
 * @param order the vertex at each position
 * @param positions the position of each vertex
 * @param cells the cell of each vertex
 * @param cellEnds for each cell, the position after its last vertex
 */
record Partition(int[] order, int[] positions, int[] cells, int[] cellEnds) {
    /** Returns the partition with all vertices in one cell. */
    static Partition unit(int vertexCount) {
        int[] order = IntStream.range(0, vertexCount).toArray();
        int[] cellEnds = new int[vertexCount];
        Arrays.fill(cellEnds, vertexCount);
        return new Partition(order, order.clone(), new int[vertexCount], cellEnds);
    }

    Partition copy() {
        return new Partition(order.clone(), positions.clone(), cells.clone(), cellEnds.clone());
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
