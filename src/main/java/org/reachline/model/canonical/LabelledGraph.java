package org.reachline.model.canonical;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.platform.memory.JobBudget;

/** A directed multigraph with coloured vertices and labelled edges, to be put in canonical order. Not thread-safe. */
public final class LabelledGraph {
    private long[] colours;
    private int vertexCount;
    private int[] ends;
    private long[] labels;
    private int edgeCount;
    private boolean symmetric;
    private long steps;

    public LabelledGraph() {
        this(0);
    }

    /** Has room for so many vertices, and twice as many edges, before it must copy them. */
    LabelledGraph(int expectedVertices) {
        colours = new long[Math.max(64, expectedVertices)];
        labels = new long[2 * colours.length];
        ends = new int[2 * labels.length];
    }

    /** Returns the new vertex. Vertices are numbered from 0. */
    public int addVertex(long colour) {
        JobBudget.spend(1);
        if (vertexCount == colours.length) {
            colours = Arrays.copyOf(colours, 2 * vertexCount);
        }
        colours[vertexCount] = colour;
        return vertexCount++;
    }

    public void addEdge(int from, int to, long label) {
        if (edgeCount == labels.length) {
            labels = Arrays.copyOf(labels, 2 * edgeCount);
            ends = Arrays.copyOf(ends, 4 * edgeCount);
        }
        ends[2 * edgeCount] = from;
        ends[2 * edgeCount + 1] = to;
        labels[edgeCount++] = label;
    }

    /**
     * Returns a distinct rank for each vertex, from 0 upward. Isomorphic graphs become equal when renumbered by their
     * ranks. The search for the ranks is bounded, so large, highly regular graphs may miss that: callers must compare
     * the renumbered structures and trust nothing else.
     */
    public int[] canonicalRanks() {
        Adjacency adjacency = Adjacency.of(vertexCount, edgeCount, ends, labels);
        LabellingSearch search = new LabellingSearch(adjacency);
        int[] ranks = search.ranks(Arrays.copyOf(colours, vertexCount));
        symmetric = search.hasFoundSymmetry();
        steps = search.steps();
        return ranks;
    }

    /**
     * Returns automorphisms that are their own inverses, and that move some of the first vertices, whose colours no others have. Each has the image of every
     * vertex. Some may be missed, but each that is returned has been checked.
     */
    public List<int[]> swapsOfFirst(int count) {
        return new SwapSearch(Adjacency.of(vertexCount, edgeCount, ends, labels), Arrays.copyOf(colours, vertexCount))
                .swapsOfFirst(count, this::isSwap);
    }

    private boolean isSwap(int[] images) {
        if (IntStream.range(0, vertexCount)
                .anyMatch(vertex -> images[images[vertex]] != vertex || colours[images[vertex]] != colours[vertex])) {
            return false;
        }
        record Edge(int from, int to, long label) {}
        Multiset<Edge> moved = HashMultiset.create();
        Multiset<Edge> renamed = HashMultiset.create();
        for (int edge = 0; edge < edgeCount; edge++) {
            int from = ends[2 * edge];
            int to = ends[2 * edge + 1];
            if (images[from] != from || images[to] != to) {
                moved.add(new Edge(from, to, labels[edge]));
                renamed.add(new Edge(images[from], images[to], labels[edge]));
            }
        }
        return moved.equals(renamed);
    }

    /** Returns a digest of the graph as its {@link #canonicalRanks} renumber it. */
    public HashCode canonicalDigest() {
        int[] ranks = vertexCount == 0 ? new int[0] : canonicalRanks();
        Stream<HashCode> vertices =
                IntStream.range(0, vertexCount).mapToObj(vertex -> digest(ranks[vertex], -1, colours[vertex]));
        Stream<HashCode> edges = IntStream.range(0, edgeCount)
                .mapToObj(edge -> digest(ranks[ends[2 * edge]], ranks[ends[2 * edge + 1]], labels[edge]));
        return Stream.concat(vertices, edges)
                .reduce(digest(-1, -1, 0), (sum, next) -> Hashing.combineUnordered(List.of(sum, next)));
    }

    private static HashCode digest(int from, int to, long label) {
        return Hashing.murmur3_128()
                .newHasher()
                .putInt(from)
                .putInt(to)
                .putLong(label)
                .hash();
    }

    /** Returns the work that the {@link #canonicalRanks} took. */
    long steps() {
        return steps;
    }

    /** Whether other ranks than the {@link #canonicalRanks} were seen to give the same graph. */
    boolean isSymmetric() {
        return symmetric;
    }
}
