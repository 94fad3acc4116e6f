package org.reachline.cluster.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One end of a session. It delivers the other end's messages once each and in order, resends its own until they are
 * acknowledged, and sends heartbeats in between. One thread uses it.
 *
 * <p>What it holds is bounded by the work in hand, since a session ends after a few seconds of silence.
 */
public final class Channel<M extends SessionMessage> {
    /** The wait doubles, since the other end is more often slow than deaf. */
    private static final long FIRST_RESEND_MILLIS = 1_500;

    private static final long LONGEST_RESEND_MILLIS = 6_000;
    private static final long ACKNOWLEDGE_MILLIS = 300;

    private static final int FRAME_CARGO_BYTES = 1 << 20;
    /** Each frame on its way is a copy of its cargo, so no further message is sent while this much is. */
    private static final int WINDOW_CARGO_BYTES = 16 << 20;

    private final long session;
    private final int windowMessages;
    private final List<M> unacknowledged = new ArrayList<>();
    private long acknowledged;
    private int inFlight;
    private long heldCargoBytes;
    private long received;
    private long resendAtMillis;
    private long resendMillis = FIRST_RESEND_MILLIS;
    private long spokeMillis = Long.MIN_VALUE;
    private long acknowledgeAtMillis = Long.MAX_VALUE;

    /** At most {@code windowMessages} are on their way at once. */
    public Channel(long session, int windowMessages) {
        this.session = session;
        this.windowMessages = windowMessages;
    }

    public long session() {
        return session;
    }

    /** Queues a message for the next {@link #flush}. */
    public void send(M message) {
        unacknowledged.add(message);
        heldCargoBytes += message.cargoBytes();
    }

    /** Returns the cargo of the messages that are not yet acknowledged. */
    public long heldCargoBytes() {
        return heldCargoBytes;
    }

    /** Takes a frame of this session, and returns those of its messages that are next in order. */
    public <R extends SessionMessage> List<R> receive(SessionFrame<R> frame, long nowMillis) {
        if (frame.received() < 0 || frame.received() > acknowledged + unacknowledged.size()) {
            return List.of(); // It acknowledges what was never sent, so it is not from the other end.
        }
        int arrived = (int) (frame.received() - acknowledged);
        if (arrived > 0) {
            List<M> delivered = unacknowledged.subList(0, arrived);
            delivered.forEach(message -> heldCargoBytes -= message.cargoBytes());
            delivered.clear();
            acknowledged += arrived;
            inFlight = Math.max(0, inFlight - arrived);
            resendMillis = FIRST_RESEND_MILLIS;
            resendAtMillis = nowMillis + resendMillis;
        }
        List<R> messages = frame.messages();
        if (!messages.isEmpty()) {
            acknowledgeAtMillis =
                    Math.min(acknowledgeAtMillis, nowMillis + (isFull(messages) ? 0 : ACKNOWLEDGE_MILLIS));
        }
        long known = received - frame.first();
        if (known < 0 || known >= messages.size()) {
            return List.of();
        }
        received = frame.first() + messages.size();
        return messages.subList((int) known, messages.size());
    }

    /** Emits the frames that are due, if any. */
    public void flush(long nowMillis, long heartbeatMillis, Consumer<SessionFrame<M>> out) {
        if (inFlight > 0 && nowMillis >= resendAtMillis) {
            inFlight = 0;
            resendMillis = Math.min(LONGEST_RESEND_MILLIS, 2 * resendMillis);
        }
        if (inFlight == 0) {
            resendAtMillis = nowMillis + resendMillis;
        }
        int sendable = sendable();
        while (inFlight < sendable || nowMillis >= Math.min(acknowledgeAtMillis, spokeMillis + heartbeatMillis)) {
            int first = inFlight;
            for (int cargo = 0; inFlight < sendable && cargo < FRAME_CARGO_BYTES; inFlight++) {
                cargo += unacknowledged.get(inFlight).cargoBytes();
            }
            spokeMillis = nowMillis;
            acknowledgeAtMillis = Long.MAX_VALUE;
            List<M> messages = List.copyOf(unacknowledged.subList(first, inFlight));
            out.accept(new SessionFrame<>(session, received, acknowledged + first, messages));
        }
    }

    private int sendable() {
        int most = Math.min(unacknowledged.size(), windowMessages);
        int count = heldCargoBytes < WINDOW_CARGO_BYTES ? most : 0;
        for (long cargo = 0; count < most && cargo < WINDOW_CARGO_BYTES; count++) {
            cargo += unacknowledged.get(count).cargoBytes();
        }
        return count;
    }

    private static boolean isFull(List<? extends SessionMessage> frame) {
        return frame.stream().mapToLong(SessionMessage::cargoBytes).sum() >= FRAME_CARGO_BYTES;
    }
}
