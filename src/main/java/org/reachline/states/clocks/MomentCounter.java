package org.reachline.states.clocks;

import static org.reachline.states.clocks.NodeStore.FIRST_OPERAND;
import static org.reachline.states.clocks.NodeStore.first;
import static org.reachline.states.clocks.NodeStore.limit;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.clocks.Sets.INFINITY;
import static org.reachline.states.clocks.Sets.child;
import static org.reachline.states.clocks.Sets.end;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;

/**
 * Counts the pairs of a member and a wait that a {@link MomentQuery} accepts. It makes no nodes. One thread uses it at
 * a time.
 *
 * <p>It works on a block of consecutive waits at once. A node's row holds, for each wait of the block, how many of its
 * members are accepted. It also tells the first later wait at which any might be, so that idle time is skipped.
 */
final class MomentCounter {
    private static final int BLOCK = 64;
    private static final int BLOCKS_PER_POLL = 64;
    private static final int MOST_POOL_WORDS = 1 << 17;
    private static final int WORDS_PER_ROW = 16;

    // A row in the pool: these fields, and then its counts.
    private static final int FIRST = 0;
    private static final int LAST = 1;
    private static final int NEXT = 2;
    private static final int BLOCK_START = 3;
    private static final int COUNTS = 4;

    private final NodeStore store;
    private final MemoryAccount memory;
    private final OperationCache rows;
    private final List<Sums> sumsByDepth = new ArrayList<>();

    /** Begins with a block of ones, which are the counts below the last level. */
    private long[] pool;

    private int poolEnd = BLOCK;
    private long blockStart;
    private int blocks;
    /** The work of the present count. Once it exceeds the set's size, the later waits are counted by members. */
    private long runs;

    /** The row that one level of the recursion is adding up. */
    private static final class Sums {
        final long[] counts = new long[BLOCK];
        int first;
        int last;
        long next;
    }

    MomentCounter(NodeStore store, MemoryAccount memory) {
        this.store = store;
        this.memory = memory;
        rows = new OperationCache(memory);
        pool = memory.newLongs(4 * BLOCK);
        Arrays.fill(pool, 0, BLOCK, 1);
    }

    void forget() {
        if (poolEnd > BLOCK) {
            rows.clear(Math.max(CacheSize.FIRST_BITS, Integer.numberOfTrailingZeros(pool.length / WORDS_PER_ROW)));
            poolEnd = BLOCK;
        }
    }

    /** Throws {@link ArithmeticException} if the count or the size of the set overflows a long. */
    long count(int set, MomentQuery query, Interval waits) {
        long total = 0;
        long size = store.size(set);
        runs = 0;
        for (blockStart = waits.low(); set != EMPTY && blockStart <= waits.high() && blockStart < INFINITY; ) {
            if (++blocks % BLOCKS_PER_POLL == 0) {
                Interruption.poll();
            }
            if (runs > size) {
                return Math.addExact(total, MemberCounter.count(store, set, query, blockStart, waits.high()));
            }
            int row = row(set, query, 0);
            long first = pool[row + FIRST];
            for (long wait = first, last = Math.min(pool[row + LAST], waits.high() - blockStart);
                    wait <= last;
                    wait++) {
                total = Math.addExact(total, pool[row + COUNTS + (int) (wait - first)]);
            }
            blockStart = pool[row + NEXT];
        }
        return total;
    }

    /** Returns where the row lies in the pool. It stays there only until the next row is made. */
    private int row(int set, MomentQuery query, int depth) {
        long key = OperationCache.key(set, query.id);
        int slot = rows.slot(key + (blockStart << 13));
        if (rows.holds(slot, key) && pool[(int) rows.value(slot) + BLOCK_START] == blockStart) {
            return (int) rows.value(slot);
        }
        if (depth == sumsByDepth.size()) {
            sumsByDepth.add(new Sums());
        }
        Sums sums = sumsByDepth.get(depth);
        sums.first = BLOCK;
        sums.last = -1;
        sums.next = INFINITY;
        if (query.level.absent()) {
            addValues(0, 0, set, query, depth);
        } else {
            int address = store.open(set, FIRST_OPERAND);
            long from = 0;
            long[] words = store.page(address);
            for (int index = first(address), limit = limit(words, address); index < limit; index++) {
                long entry = words[index];
                if (child(entry) != EMPTY) {
                    addValues(from, end(entry) - 1, child(entry), query, depth);
                }
                from = end(entry);
            }
        }
        int row = save(sums);
        rows.put(rows.slot(key + (blockStart << 13)), key, row);
        return row;
    }

    /** Divides the values into runs that can wait until the same deadline. A due value cannot wait at all. */
    private void addValues(long low, long high, int child, MomentQuery query, int depth) {
        List<Interval> due = query.level.due();
        int index = 0;
        for (long from = low; from <= high; ) {
            while (index < due.size() && due.get(index).high() < from) {
                index++;
            }
            long deadline = index < due.size() ? due.get(index).low() : INFINITY;
            long to = query.branches
                    ? from
                    : Math.min(high, index < due.size() ? due.get(index).high() : INFINITY);
            addRun(from, to, deadline, child, query, depth);
            from = to + 1;
        }
    }

    private void addRun(long low, long high, long deadline, int child, MomentQuery query, int depth) {
        runs++;
        Interval guard = query.level.guard();
        long shortest = Math.max(blockStart, guard.low() - high);
        long longest = Math.min(untilValue(guard.high(), low), Math.max(0, untilValue(deadline, low)));
        if (shortest > longest) {
            return;
        }
        MomentQuery.Branch branch = query.branch(low);
        longest = Math.min(longest, branch.longestWait());
        Sums sums = sumsByDepth.get(depth);
        long next = Math.max(shortest, blockStart + BLOCK);
        if (shortest < blockStart + BLOCK) {
            int first = (int) (shortest - blockStart);
            int last = (int) Math.min(longest - blockStart, BLOCK - 1);
            int counts = first;
            MomentQuery below = branch.below();
            if (below != null && first <= last) {
                int row = row(child, below, depth + 1);
                counts = row + COUNTS + Math.max(0, first - (int) pool[row + FIRST]);
                first = Math.max(first, (int) pool[row + FIRST]);
                last = Math.min(last, (int) pool[row + LAST]);
                next = pool[row + NEXT];
            }
            if (first <= last) {
                if (low == high) {
                    addRow(sums.counts, first, last, counts - first);
                } else {
                    addWeightedRow(sums.counts, first, last, counts - first, low, high, deadline, guard);
                }
                sums.first = Math.min(sums.first, first);
                sums.last = Math.max(sums.last, last);
            }
        }
        if (next <= longest) {
            sums.next = Math.min(sums.next, next);
        }
    }

    /** Adds the counts in the pool that lie {@code shift} from their waits. No sum exceeds the size of the whole set. */
    private void addRow(long[] sums, int first, int last, int shift) {
        long[] counts = pool;
        for (int index = first; index <= last; index++) {
            sums[index] += counts[index + shift];
        }
    }

    /** Does the same once for each value from {@code low} to {@code high} that the wait takes into a guard. */
    private void addWeightedRow(
            long[] sums, int first, int last, int shift, long low, long high, long deadline, Interval guard) {
        long[] counts = pool;
        long reach = Math.min(guard.high(), deadline);
        long highest = reach == INFINITY ? Long.MAX_VALUE : reach - blockStart;
        long lowest = guard.low() - blockStart;
        int index = first;
        if (blockStart + index == 0) {
            sums[index++] += Math.max(0, Math.min(high, guard.high()) - Math.max(low, lowest) + 1) * counts[shift];
        }
        for (; index <= last; index++) {
            long values = Math.min(high, highest - index) - Math.max(low, lowest - index) + 1;
            sums[index] += Math.max(0, values) * counts[index + shift];
        }
    }

    private static long untilValue(long bound, long from) {
        return bound == INFINITY ? INFINITY : bound - from;
    }

    private int save(Sums sums) {
        int length = Math.max(0, sums.last - sums.first + 1);
        if (poolEnd + COUNTS + length > pool.length) {
            if (pool.length < MOST_POOL_WORDS) {
                pool = memory.resize(pool, 2L * pool.length);
            }
            forget();
        }
        int row = poolEnd;
        pool[row + FIRST] = sums.first;
        pool[row + LAST] = sums.last;
        pool[row + NEXT] = sums.next;
        pool[row + BLOCK_START] = blockStart;
        if (length > 0) {
            System.arraycopy(sums.counts, sums.first, pool, row + COUNTS, length);
            Arrays.fill(sums.counts, sums.first, sums.last + 1, 0);
        }
        poolEnd += COUNTS + length;
        return row;
    }
}
