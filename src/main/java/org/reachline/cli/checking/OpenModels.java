package org.reachline.cli.checking;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lets the models of a local check into the heap in order, as it has room for them. Each stays from its reading until it has been
 * reported. Thread-safe.
 */
final class OpenModels {
    /** The smallest model can have a result of this size, with the longest traces. */
    static final long RESULT_BYTES = 16 << 20;

    private final long roomBytes;
    private final int mostUnread;
    private final Queue<Consumer<Seat>> waiting = new ArrayDeque<>();
    private final Set<Seat> unread = new HashSet<>();
    private long takenBytes;

    /** One model's part of the heap. */
    final class Seat {
        private long bytes = RESULT_BYTES;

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

        void leave() {
            synchronized (OpenModels.this) {
                unread.remove(this);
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

    private void admitMore() {
        while (!waiting.isEmpty() && unread.size() < mostUnread && takenBytes < roomBytes) {
            Seat seat = new Seat();
            unread.add(seat);
            takenBytes += seat.bytes;
            waiting.remove().accept(seat);
        }
    }
}
