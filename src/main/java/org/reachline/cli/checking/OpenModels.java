package org.reachline.cli.checking;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashSet;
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

    /** Those that have given their seats to untried models, and come in again after all of those. */
    private final Queue<Consumer<Seat>> displaced = new ArrayDeque<>();

    private long takenBytes;

    /** One model's part of the heap. */
    final class Seat {
        private long bytes = RESULT_BYTES;
        private boolean alone;
        private boolean leaving;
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

        /** Tells that the model has worked in vain for a while. The action, which must not block, is to make it leave if an untried one lacks room. */
        void offer(Runnable action) {
            synchronized (OpenModels.this) {
                givingWay = action;
                admitMore();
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

    /** The same for a model that has given way. */
    synchronized void enterAgain(Consumer<Seat> start) {
        displaced.add(start);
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
            displaced.remove().accept(newSeat(false));
        }
        if (!waiting.isEmpty() && takenBytes >= roomBytes && seats.stream().noneMatch(seat -> seat.leaving)) {
            seats.stream().filter(seat -> seat.givingWay != null).findAny().ifPresent(seat -> {
                seat.leaving = true;
                requireNonNull(seat.givingWay).run();
            });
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
