package org.reachline.explore.shard;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An owner's pending work, in a queue for each depth. An owner that runs freely takes the lowest first. So states that have got
 * ahead wait for the rest, and are expanded together with them. One thread uses it at a time.
 */
public final class DepthBuckets<B> {
    private static final int MOST_SPARES = 4;

    private final Supplier<B> newBucket;
    private final Predicate<B> isEmpty;
    private final Consumer<B> free;
    private final Int2ObjectAVLTreeMap<B> byDepth = new Int2ObjectAVLTreeMap<>();
    private final Deque<B> spares = new ArrayDeque<>();
    private @Nullable B latest;
    private int latestDepth;

    /** Empty buckets are used again, or else given to {@code free}. */
    public DepthBuckets(Supplier<B> newBucket, Predicate<B> isEmpty, Consumer<B> free) {
        this.newBucket = newBucket;
        this.isEmpty = isEmpty;
        this.free = free;
    }

    /** Returns the bucket of a depth. If that is left empty, the next call of {@link #isEmpty} or {@link #lowestDepth} may take it away. */
    public B at(int depth) {
        if (latest == null || depth != latestDepth) {
            latestDepth = depth;
            latest = byDepth.computeIfAbsent(depth, (int _) -> spares.isEmpty() ? newBucket.get() : spares.pop());
        }
        return latest;
    }

    public boolean isEmpty() {
        while (!byDepth.isEmpty() && isEmpty.test(byDepth.get(byDepth.firstIntKey()))) {
            spares.push(byDepth.remove(byDepth.firstIntKey()));
            latest = null;
            if (spares.size() > MOST_SPARES) {
                free.accept(spares.removeLast());
            }
        }
        return byDepth.isEmpty();
    }

    /** Returns the lowest depth whose bucket holds anything, or the largest int if none does. */
    public int lowestDepth() {
        return isEmpty() ? Integer.MAX_VALUE : byDepth.firstIntKey();
    }

    /** Returns the buckets by their depths. Some may be empty. */
    public Collection<B> all() {
        return byDepth.values();
    }
}
