package org.reachline.cluster.engine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.reachline.cluster.policy.ModelRoom;

/**
 * Keeps a node from holding more large models than its heap has room for. A job asks for room only when its first step gets a thread, so
 * jobs keep their order as long as there is some. A further share is kept for owners that hold none. The leader deals jobs by the same rule, so they wait here
 * only if they prove heavier than it has guessed. Thread-safe.
 */
final class LargeModels {
    private final long roomBytes;
    private final Set<Seat> seated = new HashSet<>();
    private final List<Runnable> turnedAway = new ArrayList<>();

    /** A model that is being read is taken to be like the last. */
    private long lastBytes;

    /** Hears what a job's models take, and how much room there is for all. It does not block. */
    interface Scale {
        void weigh(long modelBytes, long roomBytes);
    }

    /** One job's part of the heap, from its first step until it leaves. */
    final class Seat {
        private final String owner;
        private final Scale scale;
        private long bytes;
        private boolean left;

        private Seat(String owner, Scale scale) {
            this.owner = owner;
            this.scale = scale;
        }

        /** Returns an executor that holds the job's steps back until it has room. They take no thread meanwhile. */
        Executor guard(Executor steps) {
            return step -> offer(steps, step);
        }

        private void offer(Executor steps, Runnable step) {
            steps.execute(() -> {
                if (enterOr(() -> offer(steps, step))) {
                    step.run();
                }
            });
        }

        private boolean enterOr(Runnable again) {
            synchronized (LargeModels.this) {
                if (left || seated.contains(this)) {
                    return true;
                }
                if (hasRoomFor(owner)) {
                    return seated.add(this);
                }
                turnedAway.add(again);
                return false;
            }
        }

        /** Adds what a model of the job takes, now that it has been read. */
        void weigh(long modelBytes) {
            synchronized (LargeModels.this) {
                if (!seated.contains(this)) {
                    return;
                }
                bytes += modelBytes;
                lastBytes = modelBytes;
                scale.weigh(bytes, roomBytes);
            }
            callBack();
        }

        void leave() {
            synchronized (LargeModels.this) {
                left = true;
                seated.remove(this);
            }
            callBack();
        }
    }

    LargeModels(long heapBytes) {
        // Weights are those of the worst case. A line in many modes takes a tenth of its weight.
        roomBytes = heapBytes / 2;
    }

    Seat seatFor(String owner, Scale scale) {
        return new Seat(owner, scale);
    }

    private boolean hasRoomFor(String owner) {
        ModelRoom room = new ModelRoom(roomBytes);
        seated.forEach(seat -> room.add(seat.owner, seat.bytes > 0 ? seat.bytes : lastBytes));
        return room.admits(owner);
    }

    /** The steps that were turned away queue for a thread again. */
    private void callBack() {
        List<Runnable> waiting;
        synchronized (this) {
            waiting = List.copyOf(turnedAway);
            turnedAway.clear();
        }
        waiting.forEach(Runnable::run);
    }
}
