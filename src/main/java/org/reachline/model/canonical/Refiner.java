package org.reachline.model.canonical;

import java.util.Arrays;
import org.reachline.platform.concurrent.Interruption;

/**
 * Colour refinement: splits cells until the vertices of each have alike edges into every cell. Which cells arise, and
 * where, does not depend on how the vertices are numbered. Takes O(edges x log vertices). Not thread-safe.
 */
final class Refiner {
    private final Adjacency graph;

    /** For each marked vertex, the hash of its edges into the cell that is being used to split the others. */
    private final long[] signatures;

    private final boolean[] marked;
    private final int[] markedVertices;
    private int markedVertexCount;
    private final int[] marksInCell;
    private final int[] markedCells;
    private final long[] sortKeys;

    private final boolean[] waiting;
    private final int[] splitters;
    private int splitterCount;

    private long trace;
    private long steps;

    Refiner(Adjacency graph) {
        this.graph = graph;
        int vertexCount = graph.vertexCount();
        signatures = new long[vertexCount];
        marked = new boolean[vertexCount];
        markedVertices = new int[vertexCount];
        marksInCell = new int[vertexCount];
        markedCells = new int[vertexCount];
        sortKeys = new long[vertexCount];
        waiting = new boolean[vertexCount];
        splitters = new int[vertexCount];
    }

    /** Returns the number of edges looked at so far. */
    long steps() {
        return steps;
    }

    /** Returns the refinement of a colouring of at least one vertex. */
    Partition refine(long[] colours) {
        Partition partition = Partition.unit(colours.length);
        for (int vertex = 0; vertex < colours.length; vertex++) {
            mark(vertex, Hashes.mix(0, colours[vertex]));
        }
        addSplitter(0);
        settle(partition);
        return partition;
    }

    /** Gives a vertex a cell of its own and refines. Returns a hash of the splits that followed. */
    long individualise(Partition partition, int vertex) {
        trace = 0;
        mark(vertex, 1);
        settle(partition);
        return trace;
    }

    private void settle(Partition partition) {
        Interruption.poll();
        splitMarked(partition);
        while (splitterCount > 0) {
            int cell = splitters[--splitterCount];
            waiting[cell] = false;
            for (int position = cell; position < partition.cellEnds()[cell]; position++) {
                markNeighbours(partition.order()[position]);
            }
            splitMarked(partition);
        }
    }

    private void markNeighbours(int vertex) {
        int end = graph.starts()[vertex + 1];
        for (int edge = graph.starts()[vertex]; edge < end; edge++) {
            mark(graph.neighbours()[edge], graph.weights()[edge]);
            steps++;
        }
    }

    private void mark(int vertex, long weight) {
        if (!marked[vertex]) {
            marked[vertex] = true;
            signatures[vertex] = 0;
            markedVertices[markedVertexCount++] = vertex;
        }
        signatures[vertex] += weight;
    }

    private void splitMarked(Partition partition) {
        int cellCount = 0;
        for (int index = 0; index < markedVertexCount; index++) {
            int vertex = markedVertices[index];
            marked[vertex] = false;
            int cell = partition.cells()[vertex];
            int end = partition.cellEnds()[cell];
            if (end > cell + 1) {
                if (marksInCell[cell]++ == 0) {
                    markedCells[cellCount++] = cell;
                }
                partition.swapInto(vertex, end - marksInCell[cell]);
            }
        }
        markedVertexCount = 0;
        Arrays.sort(markedCells, 0, cellCount);
        for (int index = 0; index < cellCount; index++) {
            split(partition, markedCells[index]);
        }
    }

    /** Splits a cell whose marked vertices stand at its end. The unmarked ones keep the cell's name. */
    private void split(Partition partition, int cell) {
        int end = partition.cellEnds()[cell];
        int firstMarked = end - marksInCell[cell];
        marksInCell[cell] = 0;
        sortBySignature(partition, firstMarked, end);
        int piece = cell;
        for (int position = firstMarked; position < end; position++) {
            long signature = sortKeys[position] >> Integer.SIZE;
            if (position == firstMarked || signature != sortKeys[position - 1] >> Integer.SIZE) {
                partition.cellEnds()[piece] = position;
                piece = position;
                trace = Hashes.mix(trace + position, signature);
            }
            partition.cells()[partition.order()[position]] = piece;
        }
        partition.cellEnds()[piece] = end;
        if (piece != cell) {
            partition.splits().push(cell);
            partition.splits().push(end);
        }
        addPieces(partition, cell, end);
    }

    private void sortBySignature(Partition partition, int from, int to) {
        for (int position = from; position < to; position++) {
            int vertex = partition.order()[position];
            sortKeys[position] = Hashes.mix(0, signatures[vertex]) << Integer.SIZE | vertex;
        }
        Arrays.sort(sortKeys, from, to);
        for (int position = from; position < to; position++) {
            int vertex = (int) sortKeys[position];
            partition.order()[position] = vertex;
            partition.positions()[vertex] = position;
        }
    }

    /** Once a cell has been used to split the others, its largest piece can tell nothing that the rest do not. */
    private void addPieces(Partition partition, int cell, int end) {
        int[] ends = partition.cellEnds();
        int skipped = cell;
        if (!waiting[cell]) {
            for (int piece = cell; piece < end; piece = ends[piece]) {
                if (ends[piece] - piece > ends[skipped] - skipped) {
                    skipped = piece;
                }
            }
        }
        for (int piece = cell; piece < end; piece = ends[piece]) {
            if (piece != skipped) {
                addSplitter(piece);
            }
        }
    }

    private void addSplitter(int cell) {
        waiting[cell] = true;
        splitters[splitterCount++] = cell;
    }
}
