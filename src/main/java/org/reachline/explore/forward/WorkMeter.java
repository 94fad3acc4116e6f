package org.reachline.explore.forward;

import java.util.Arrays;
import java.util.List;
import org.reachline.explore.shard.Sample;
import org.reachline.explore.shard.ShardMap;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/** Adds up one owner's work on each shard, from one {@link Sample} to the next. One thread uses it at a time. */
final class WorkMeter {
    private final long[] work = new long[ShardMap.SHARDS];

    /** Each of the first {@code count} shards has had a visit, and they have taken this much together. */
    void record(int[] shards, int count, long total) {
        long each = total / count;
        for (int index = 0; index < count; index++) {
            work[shards[index]] += each;
        }
    }

    void record(int shard, long done) {
        work[shard] += done;
    }

    /** Adds another's work, which then begins anew. */
    void takeAll(WorkMeter other) {
        Arrays.setAll(work, shard -> work[shard] + other.work[shard]);
        Arrays.fill(other.work, 0);
    }

    Sample take() {
        NumberWriter out = new NumberWriter();
        long total = 0;
        for (int shard = 0, last = 0; shard < work.length; shard++) {
            if (work[shard] > 0) {
                out.write(shard - last).write(work[shard]);
                total += work[shard];
                last = shard;
            }
        }
        Arrays.fill(work, 0);
        return new Sample(total, out.toBytes());
    }

    /** Returns each shard's part of the work of some samples. */
    static double[] shares(List<Sample> samples) {
        double[] shares = new double[ShardMap.SHARDS];
        double total = samples.stream().mapToLong(Sample::work).sum() + (double) ShardMap.SHARDS;
        Arrays.fill(shares, 1 / total);
        for (Sample sample : samples) {
            NumberReader in = new NumberReader(sample.content());
            for (int shard = 0; !in.atEnd(); ) {
                shard += in.readInt();
                shares[shard] += in.readLong() / total;
            }
        }
        return shares;
    }
}
