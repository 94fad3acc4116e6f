package org.reachline.explore.tables;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.tables.FrontierLane.Turn;
import org.reachline.platform.concurrent.Backoff;
import org.reachline.platform.memory.MemoryAccount;

/**
 * The order of a {@link MarkingFrontier}, for several threads that search in <i>bursts</i>. Each uses its own {@link Port}.
 *
 * <p>Each group of shards has one thread's lane, since that thread's memos know the group's sets. A thread whose lane is empty takes from the
 * fullest. A round begins as soon as nothing is ready, and waits for no thread. What a thread finds
 * after that still joins this round. Held markings are admitted once the others are too few to keep the threads busy.
 *
 * <p>A race can only begin a round early or end a burst early. Whether the search is over is judged between bursts.
 */
public final class SharedFrontier {

    private static final int HELD_AT_ONCE = 1 << 10;
    private static final int THIN_ROUND_PER_THREAD = 3;

    private final int words;
    private final MemoryAccount memory;
    private final FrontierLane[] lanes;
    private final Port[] ports;
    private final AtomicReference<Turn> latestTurn = new AtomicReference<>(new Turn(0, 0));
    private final AtomicInteger busy = new AtomicInteger();
    private volatile boolean stopped;
    private long reportedRounds;

    SharedFrontier(int words, int threads, MemoryAccount memory) {
        this.words = words;
        this.memory = memory;
        lanes = new FrontierLane[threads];
        Arrays.setAll(lanes, _ -> new FrontierLane(words, turn(), memory));
        ports = new Port[threads];
        Arrays.setAll(ports, Port::new);
    }

    public Port port(int thread) {
        return ports[thread];
    }

    /** Ends the burst: no thread gets any more markings. */
    public void stop() {
        stopped = true;
    }

    int threads() {
        return lanes.length;
    }

    /** Takes over the markings of one thread's three queues, and begins a burst. */
    void begin(List<RecordQueue> queues) {
        for (int kind = 0; kind < queues.size(); kind++) {
            RecordQueue queue = queues.get(kind);
            while (!queue.isEmpty()) {
                int record = queue.remove();
                int shard = queue.second(record);
                lanes[laneOf(shard)].queues().get(kind).add(queue.cells, record, queue.first(record), shard);
            }
            queue.trim();
        }
        Arrays.stream(lanes).forEach(FrontierLane::publish);
        busy.set(0);
        stopped = false;
    }

    /** Returns the queues that hold all its markings between bursts: ready, next and held for each lane in turn. */
    List<RecordQueue> queues() {
        return Arrays.stream(lanes).flatMap(lane -> lane.queues().stream()).toList();
    }

    /** Returns how many rounds have begun since the last call. */
    long takeRounds() {
        long rounds = turn().rounds() - reportedRounds;
        reportedRounds += rounds;
        return rounds;
    }

    void free() {
        queues().forEach(RecordQueue::free);
        Arrays.stream(ports).forEach(Port::free);
    }

    private Turn turn() {
        return requireNonNull(latestTurn.get());
    }

    private int laneOf(int shard) {
        return ShardFunction.groupOf(shard) * lanes.length / ShardFunction.GROUPS;
    }

    /** Tells a resting thread whether markings are ready. If none are, it begins the next round or ends the burst, once that is due. */
    private boolean isReadyOrTurns() {
        int busyBefore = busy.get();
        Turn now = turn();
        if (anyLane(lane -> lane.readyIn(now) > 0)) {
            return true;
        }
        boolean hasNext = anyLane(lane -> lane.nextRoundSize() > 0);
        if (!hasNext && (busyBefore > 0 || busy.get() > 0)) {
            return false;
        }
        if (hasNext || anyLane(FrontierLane::hasHeld)) {
            boolean admits = !hasNext || isThin();
            return latestTurn.compareAndSet(now, new Turn(now.rounds() + 1, now.admissions() + (admits ? 1 : 0)));
        }
        stop();
        return false;
    }

    private boolean isThin() {
        int markings = 0;
        for (int thread = 0; thread < lanes.length; thread++) {
            markings += lanes[thread].nextRoundSize() + ports[thread].visiting;
        }
        return markings <= THIN_ROUND_PER_THREAD * lanes.length;
    }

    private boolean anyLane(Predicate<FrontierLane> test) {
        for (FrontierLane lane : lanes) {
            if (test.test(lane)) {
                return true;
            }
        }
        return false;
    }

    /** What one thread adds and takes. It gathers what it adds, so as to lock each lane seldom. */
    public final class Port {
        /** The markings that it took last. */
        final RecordQueue taken = new RecordQueue(words, memory);

        private final FrontierLane own;
        private final RecordQueue[] ready = newQueues();
        private final RecordQueue[] nextRound = newQueues();
        private final RecordQueue[] held = newQueues();
        private FrontierLane helped;

        /** The turn in which it took its markings. */
        private Turn working = turn();

        /** How many markings it is working on. */
        private volatile int visiting;

        private long idleNanos;

        private Port(int thread) {
            own = lanes[thread];
            helped = own;
        }

        /** The thread takes part in a burst. */
        public void enter() {
            busy.incrementAndGet();
        }

        /** Waits for at least one marking and at most some, and returns how many it has taken. That is 0 once the burst is over. */
        public int take(int most) {
            passOn(HELD_AT_ONCE);
            while (!stopped) {
                Turn now = turn();
                FrontierLane lane = laneToTakeFrom(now);
                if (lane == null) {
                    rest();
                } else if (lane.give(now, taken, most)) {
                    working = now;
                    visiting = taken.size();
                    return taken.size();
                }
            }
            passOn(1);
            return 0;
        }

        /** Returns for how long it has waited since the last call. */
        public long takeIdleNanos() {
            long nanos = idleNanos;
            idleNanos = 0;
            return nanos;
        }

        /** See {@link MarkingFrontier#add}. */
        void add(int[] markings, int at, int visited, int shard, boolean fromOtherGroup) {
            (visited == EMPTY ? held : fromOtherGroup ? nextRound : ready)
                    [laneOf(shard)].add(markings, at, visited, shard);
        }

        private @Nullable FrontierLane laneToTakeFrom(Turn now) {
            if (own.readyIn(now) > 0) {
                return own;
            }
            if (helped.readyIn(now) > 0) {
                return helped;
            }
            int most = 0;
            for (FrontierLane lane : lanes) {
                int size = lane.readyIn(now);
                if (size > most) {
                    most = size;
                    helped = lane;
                }
            }
            return most > 0 ? helped : null;
        }

        /** Waits until markings are ready, or the burst is over. */
        private void rest() {
            passOn(1);
            long startNanos = System.nanoTime();
            visiting = 0;
            busy.decrementAndGet();
            for (int tries = 0; !stopped && !isReadyOrTurns(); tries++) {
                Backoff.pause(tries);
            }
            busy.incrementAndGet();
            idleNanos += System.nanoTime() - startNanos;
        }

        private void passOn(int leastHeld) {
            for (int lane = 0; lane < lanes.length; lane++) {
                if (!ready[lane].isEmpty() || !nextRound[lane].isEmpty()) {
                    lanes[lane].add(working, ready[lane], nextRound[lane]);
                }
                if (held[lane].size() >= leastHeld) {
                    lanes[lane].hold(turn(), held[lane]);
                }
            }
        }

        private RecordQueue[] newQueues() {
            return IntStream.range(0, lanes.length)
                    .mapToObj(_ -> new RecordQueue(words, memory))
                    .toArray(RecordQueue[]::new);
        }

        private void free() {
            taken.free();
            for (RecordQueue[] queues : List.of(ready, nextRound, held)) {
                Arrays.stream(queues).forEach(RecordQueue::free);
            }
        }
    }
}
