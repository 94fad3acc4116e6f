package org.reachline.explore.tables;

import java.util.List;
import java.util.stream.Stream;
import org.reachline.explore.shard.DepthBuckets;
import org.reachline.platform.memory.MemoryAccount;

/**
 * The order of a {@link MarkingFrontier} whose owner runs freely. A set's <i>depth</i> is how often its way has entered another group
 * of shards. A marking waits at the depth of the set that queued it, and the lowest go first. One thread uses it at a time.
 */
final class DepthOrder {
    /** The cost of a visit is a mean over about this much work. */
    private static final long REMEMBERED_WORK = 1 << 22;

    private final RecordQueue ready;
    private final DepthBuckets<RecordQueue> waiting;
    private int depth;
    private int arrivingDepth;
    private long recentWork;
    private long recentVisits;

    DepthOrder(RecordQueue ready, MemoryAccount memory) {
        this.ready = ready;
        waiting =
                new DepthBuckets<>(() -> new RecordQueue(ready.words, memory), RecordQueue::isEmpty, RecordQueue::free);
    }

    List<RecordQueue> queues() {
        return Stream.concat(Stream.of(ready), waiting.all().stream()).toList();
    }

    int depth() {
        return depth;
    }

    void expectAt(int newDepth) {
        arrivingDepth = newDepth;
    }

    RecordQueue queueFor(boolean fromOtherGroup) {
        return fromOtherGroup && arrivingDepth != depth ? waiting.at(arrivingDepth) : ready;
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** Makes the markings of the lowest depth the ready ones. There is some marking. */
    void turnToLowest() {
        int lowest = waiting.lowestDepth();
        if (ready.isEmpty() || lowest < depth) {
            if (!ready.isEmpty()) {
                waiting.at(depth).takeAll(ready);
            }
            ready.takeAll(waiting.at(lowest));
            waiting.at(lowest).trim();
            depth = lowest;
        }
        arrivingDepth = depth + 1;
    }

    void recordWork(long work, int visits) {
        if (recentWork > REMEMBERED_WORK) {
            recentWork /= 2;
            recentVisits /= 2;
        }
        recentWork += work;
        recentVisits += visits;
    }

    /** Guesses the work of visiting so many markings. */
    long workOf(int markings) {
        return markings * recentWork / Math.max(1, recentVisits);
    }

    /** Makes all markings ready. */
    void end() {
        for (RecordQueue queue : waiting.all()) {
            ready.takeAll(queue);
            queue.free();
        }
    }
}
