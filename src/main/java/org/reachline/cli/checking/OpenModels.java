package org.reachline.cli.checking;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the models of a local check into the heap in order, as it has room for them. Each stays from its reading until it has been
 * reported. Weights are only estimates, so a model may come in again alone. Thread-safe.
 */
final class OpenModels {
    /** The smallest model can have a result of this size, with the longest traces. */
    static final long RESULT_BYTES = 16 << 20;

    private final long roomBytes;
    private final int mostUnread;
    private final Queue<Consumer<Seat>> waiting = new ArrayDeque<>();
    private final Queue<Consumer<Seat>> waitingToBeAlone = new ArrayDeque<>();
    private final Set<Seat> seats = new HashSet<>();
    private final Set<Seat> unread = new HashSet<>();

    /** Those that have given up their seats. They come in again after all untried models, the least stale first. */
    private final List<Displaced> displaced = new ArrayList<>();

    private long takenBytes;

    private record Displaced(int staleness, Consumer<Seat> start) {}

    /** One model's part of the heap. */
    final class Seat {
        private long bytes = RESULT_BYTES;
        private boolean alone;
        private boolean leaving;
        private int staleness;
        private @Nullable Runnable givingWay;
        private volatile boolean shared;
        private Future<?> awaited = CompletableFuture.completedFuture(null);

        /** Tells whether the model would have had more room alone. */
        boolean wasShared() {
            return shared;
        }

        /** Tells that the model does nothing until another has its result, so that the other can be alone meanwhile. */
        void restUntil(Future<?> result) {
            synchronized (OpenModels.this) {
                awaited = result;
                admitMore();
            }
        }

        /** Tells what the model takes, now that it has been read. */
        void weigh(long modelBytes) {
            synchronized (OpenModels.this) {
                if (unread.remove(this)) {
                    bytes += modelBytes;
                    takenBytes += modelBytes;
                    admitMore();
                }
            }
        }

        /** Tells how stale the model's work is now. The action, which must not block, is to make it leave if a less stale one lacks room. */
        void offer(int latestStaleness, Runnable action) {
            synchronized (OpenModels.this) {
                if (!leaving && latestStaleness != staleness) {
                    staleness = latestStaleness;
                    givingWay = action;
                    admitMore();
                }
            }
        }

        /** Leaves as it was asked to, and calls {@code start} when the model's next turn has come. */
        void leaveForNow(Consumer<Seat> start) {
            synchronized (OpenModels.this) {
                displaced.add(new Displaced(staleness, start));
                displaced.sort(Comparator.comparingInt(Displaced::staleness));
                leave();
            }
        }

        void leave() {
            synchronized (OpenModels.this) {
                unread.remove(this);
                seats.remove(this);
                takenBytes -= bytes;
                admitMore();
            }
        }
    }

    OpenModels(int threads, long heapBytes) {
        roomBytes = heapBytes / 4;
        mostUnread = ModelsAtOnce.of(threads, heapBytes);
    }

    /** Calls {@code start}, which must not block, when the model's turn has come. */
    synchronized void enter(Consumer<Seat> start) {
        waiting.add(start);
        admitMore();
    }

    /** Calls {@code start} once no other model is at work, and lets none in until this one has left. */
    synchronized void enterAlone(Consumer<Seat> start) {
        waitingToBeAlone.add(start);
        admitMore();
    }

    private void admitMore() {
        if (!waitingToBeAlone.isEmpty() && seats.stream().noneMatch(seat -> seat.awaited.isDone())) {
            waitingToBeAlone.remove().accept(newSeat(true));
        }
        while (!waiting.isEmpty() && hasRoom()) {
            waiting.remove().accept(newSeat(false));
        }
        while (!displaced.isEmpty() && hasRoom()) {
            displaced.removeFirst().start().accept(newSeat(false));
        }
        if (!waiting.isEmpty()) {
            makeRoomFor(0);
        } else if (!displaced.isEmpty()) {
            makeRoomFor(displaced.getFirst().staleness());
        }
    }

    /** Asks the largest of the staler models to leave, unless there would be no room even without them all. So the turns grow. */
    private void makeRoomFor(int staleness) {
        if (takenBytes < roomBytes || seats.stream().anyMatch(seat -> seat.leaving)) {
            return;
        }
        List<Seat> staler =
                seats.stream().filter(seat -> seat.staleness > staleness).toList();
        if (takenBytes - staler.stream().mapToLong(seat -> seat.bytes).sum() < roomBytes) {
            Seat largest = Collections.max(staler, Comparator.comparingLong(seat -> seat.bytes));
            largest.leaving = true;
            requireNonNull(largest.givingWay).run();
        }
    }

    private boolean hasRoom() {
        return unread.size() < mostUnread
                && takenBytes < roomBytes
                && waitingToBeAlone.isEmpty()
                && seats.stream().noneMatch(seat -> seat.alone);
    }

    private Seat newSeat(boolean alone) {
        Seat seat = new Seat();
        seat.alone = alone;
        seats.add(seat);
        unread.add(seat);
        takenBytes += seat.bytes;
        if (!alone && seats.size() > 1) {
            seats.forEach(each -> each.shared = true);
        }
        return seat;
    }
}
