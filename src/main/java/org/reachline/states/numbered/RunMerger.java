package org.reachline.states.numbered;

import static com.google.common.base.Preconditions.checkState;

import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.store.ScratchFile;
import org.reachline.states.part.MarkingKeys;

/** Merges the runs of one configuration into the rows of a {@link MarkingTable}. Use once. */
final class RunMerger {
    private static final int WORDS_AT_ONCE = 1 << 15;

    private final MemorySegment words;
    private final int keyWords;
    private final int stride;
    private final long[] next;
    private final long[] ends;

    /** The first word of each run's next key, which decides most comparisons. */
    private final long[] heads;

    private final IntHeapPriorityQueue queue = new IntHeapPriorityQueue(this::compare);

    RunMerger(MemorySegment words, List<MarkingRun> runs, MarkingKeys keys) {
        this.words = words;
        keyWords = keys.words();
        stride = MarkingTable.strideOf(keys);
        next = runs.stream().mapToLong(MarkingRun::start).toArray();
        ends = runs.stream()
                .mapToLong(run -> run.start() + (long) run.rows() * stride)
                .toArray();
        heads = new long[runs.size()];
        for (int run = 0; run < heads.length; run++) {
            if (next[run] < ends[run]) {
                heads[run] = word(next[run]);
                queue.enqueue(run);
            }
        }
    }

    /** Appends the rows to a file that nobody else writes. The first of their states gets a rank. */
    void mergeInto(ScratchFile table, long firstRank) {
        LongArrayList rows = new LongArrayList();
        for (long rank = firstRank; !queue.isEmpty(); ) {
            int run = queue.firstInt();
            long row = next[run];
            for (int word = 0; word < keyWords; word++) {
                rows.add(word(row + word));
            }
            rows.add(rank);
            rows.add(word(row + keyWords + 1));
            rank += word(row + keyWords);
            next[run] += stride;
            if (next[run] == ends[run]) {
                queue.dequeueInt();
            } else {
                heads[run] = word(next[run]);
                queue.changed();
            }
            if (rows.size() >= WORDS_AT_ONCE || queue.isEmpty()) {
                Interruption.poll();
                table.append(rows);
                rows.clear();
            }
        }
    }

    private int compare(int run, int other) {
        int order = Long.compare(heads[run], heads[other]);
        for (int word = 1; order == 0 && word < keyWords; word++) {
            order = Long.compare(word(next[run] + word), word(next[other] + word));
        }
        checkState(order != 0 || run == other, "two parts hold the same marking");
        return order;
    }

    private long word(long index) {
        return words.getAtIndex(ValueLayout.JAVA_LONG, index);
    }
}
