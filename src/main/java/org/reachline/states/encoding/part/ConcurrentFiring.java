package org.reachline.states.encoding.part;

import java.util.Arrays;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.encoding.kernel.StateBlock;
import org.reachline.states.graph.StateBuffer;

/**
 * Fires steps that start with any feasible set of spontaneous transitions. Transitions that can reach no common part do
 * not affect each other, so the steps are all ways to take one step, or none, from each cluster of those that can.
 */
final class ConcurrentFiring implements Firing {
    /** With more steps than this, a state is held to the limit before the rest take any room. */
    private static final int MANY_STEPS = 1 << 16;

    /** The results of one state are combined in place only while they take no more than this. */
    private static final int MOST_COMBINED_WORDS = 1 << 21;

    private final PartTables tables;
    private final StepMemory memory;

    /** For each rank, the parts that its steps may change. Parts that share a bit only make clusters larger. */
    private final long[] reaches;

    private final int[] ranks;
    private final long[] key;
    private final long[] change;

    ConcurrentFiring(IndexedNet net, PartTables tables, StepMemory memory, int words) {
        this.tables = tables;
        this.memory = memory;
        reaches = new long[tables.ranking().size()];
        Arrays.setAll(
                reaches,
                rank -> net.cascade(tables.ranking().starter(rank)).stream()
                        .mapToLong(transition -> 1L << tables.layout().ownerOf(transition))
                        .reduce(0, (left, right) -> left | right));
        ranks = new int[reaches.length];
        key = new long[2 * reaches.length];
        change = new long[words];
    }

    @Override
    public void fire(StateBlock block, long[][] enabled, StateBuffer out) {
        int[] edges = block.edges();
        for (int index = 0; index < block.size(); index++) {
            int steps = fire(block, index, listRanks(enabled, index), out);
            edges[index] += steps >= 0 ? steps : fireOneByOne(block, index, listRanks(enabled, index), out);
            StateBlock.checkEdges(edges[index]);
            out.relieveIfCrowded(block.words());
        }
    }

    private int listRanks(long[][] enabled, int index) {
        int count = 0;
        for (int word = 0; word < enabled.length; word++) {
            for (long rest = enabled[word][index]; rest != 0; rest &= rest - 1) {
                ranks[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
            }
        }
        return count;
    }

    /** Takes all ranks as one cluster, so that each result can be handed on. Returns the number of steps. */
    private int fireOneByOne(StateBlock block, int index, int rankCount, StateBuffer out) {
        for (int position = 0; position < rankCount; position++) {
            key[2 * position] = ranks[position];
            key[2 * position + 1] =
                    tables.starters()[ranks[position]].situations().of(block, index);
        }
        int[] steps = {0};
        memory.visit(new StepMemory.Known(Arrays.copyOf(key, 2 * rankCount), 0, null), block, index, step -> {
            steps[0]++;
            long[] successors = out.reserve(block.words());
            block.copy(index, successors, out.length());
            memory.apply(step, block, index, successors, out.length());
            out.setLength(out.length() + block.words());
            out.relieveIfCrowded(block.words());
        });
        return steps[0];
    }

    /** Returns the number of steps, or -1 and no results if those are too many. The state itself stands first among the results until they are all made. */
    private int fire(StateBlock block, int index, int rankCount, StateBuffer out) {
        int words = block.words();
        int start = out.length();
        block.copy(index, out.reserve(words), start);
        out.setLength(start + words);
        long ways = 1;
        for (int left = rankCount; left > 0; ) {
            int length = takeCluster(block, index, ranks, left);
            left -= length / 2;
            StepMemory.Known known = memory.steps(key, length, block, index);
            ways *= known.count() + 1L;
            if (ways > MANY_STEPS) {
                checkEdges(block, index, left, ways);
            }
            int end = out.length();
            if ((end - start) * (known.count() + 1L) > MOST_COMBINED_WORDS) {
                checkEdges(block, index, left, ways);
                out.setLength(start);
                return -1;
            }
            StepMemory.Effect[][] steps = known.steps();
            if (steps == null) {
                memory.visit(known, block, index, step -> append(step, block, index, start, end, out));
            } else {
                for (StepMemory.Effect[] step : steps) {
                    append(step, block, index, start, end, out);
                }
            }
            out.thinIfCrowded(start, words);
        }
        int last = out.length() - words;
        System.arraycopy(out.words(), last, out.words(), start, words);
        out.setLength(last);
        return (int) (ways - 1);
    }

    /** Checks the number of steps that the clusters of the ranks that are left make of the ways so far. */
    private void checkEdges(StateBlock block, int index, int rankCount, long waysSoFar) {
        int[] rest = Arrays.copyOf(ranks, rankCount);
        long ways = waysSoFar;
        for (int left = rankCount; left > 0 && ways - 1 <= StateBlock.MAX_EDGES; ) {
            int length = takeCluster(block, index, rest, left);
            left -= length / 2;
            ways *= memory.steps(key, length, block, index).count() + 1L;
        }
        StateBlock.checkEdges(ways - 1);
    }

    /** Moves the cluster of the first of some ranks into the key, and returns the key's length. */
    private int takeCluster(StateBlock block, int index, int[] ranks, int rankCount) {
        long parts = reaches[ranks[0]];
        for (long before = 0; before != parts; ) {
            before = parts;
            for (int position = 1; position < rankCount; position++) {
                long reach = reaches[ranks[position]];
                parts |= (reach & parts) == 0 ? 0 : reach;
            }
        }
        int length = 0;
        int kept = 0;
        for (int position = 0; position < rankCount; position++) {
            int rank = ranks[position];
            if ((reaches[rank] & parts) == 0) {
                ranks[kept++] = rank;
            } else {
                key[length++] = rank;
                key[length++] = tables.starters()[rank].situations().of(block, index);
            }
        }
        return length;
    }

    /** Appends what a step makes of each result from the word {@code start} up to {@code end}. */
    private void append(StepMemory.Effect[] step, StateBlock block, int index, int start, int end, StateBuffer out) {
        Arrays.fill(change, 0);
        memory.apply(step, block, index, change, 0);
        long[] successors = out.reserve(end - start);
        int distance = out.length() - start;
        for (int word = 0; word < change.length; word++) {
            for (int from = start + word; from < end; from += change.length) {
                successors[from + distance] = successors[from] ^ change[word];
            }
        }
        out.setLength(end + distance);
        out.thinIfCrowded(end, change.length);
    }
}
