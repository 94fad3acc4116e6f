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
public final class Channel<M extends Message> {
    private static final long RESEND_MILLIS = 1_500;
    private static final long ACKNOWLEDGE_MILLIS = 300;
    private static final int WINDOW_MESSAGES = 2_048;
    private static final int FRAME_CARGO_BYTES = 1 << 20;

    private final long session;
    private final long heartbeatMillis;
    private final List<M> unacknowledged = new ArrayList<>();
    private long acknowledged;
    private int inFlight;
    private long received;
    private long resendAtMillis;
    private long speakAtMillis = Long.MIN_VALUE;

    public Channel(long session, long heartbeatMillis) {
        this.session = session;
        this.heartbeatMillis = heartbeatMillis;
    }

    public long session() {
        return session;
    }

    /** Queues a message for the next {@link #flush}. */
    public void send(M message) {
        unacknowledged.add(message);
    }

    /** Takes a frame of this session, and returns those of its messages that are next in order. */
    public <R extends Message> List<R> receive(Frame<R> frame, long nowMillis) {
        int arrived = (int) (frame.received() - acknowledged);
        if (arrived > 0) {
            unacknowledged.subList(0, arrived).clear();
            acknowledged += arrived;
            inFlight = Math.max(0, inFlight - arrived);
            resendAtMillis = nowMillis + RESEND_MILLIS;
        }
        List<R> messages = frame.messages();
        if (!messages.isEmpty()) {
            speakAtMillis = Math.min(speakAtMillis, nowMillis + ACKNOWLEDGE_MILLIS);
        }
        long known = received - frame.first();
        if (known < 0 || known >= messages.size()) {
            return List.of();
        }
        received = frame.first() + messages.size();
        return messages.subList((int) known, messages.size());
    }

    /** Emits the frames that are due, if any. */
    public void flush(long nowMillis, Consumer<Frame<M>> out) {
        if (inFlight > 0 && nowMillis >= resendAtMillis) {
            inFlight = 0;
        }
        if (inFlight == 0) {
            resendAtMillis = nowMillis + RESEND_MILLIS;
        }
        int sendable = Math.min(unacknowledged.size(), WINDOW_MESSAGES);
        while (inFlight < sendable || nowMillis >= speakAtMillis) {
            int first = inFlight;
            for (int cargo = 0; inFlight < sendable && cargo < FRAME_CARGO_BYTES; inFlight++) {
                cargo += unacknowledged.get(inFlight).cargoBytes();
            }
            speakAtMillis = nowMillis + heartbeatMillis;
            List<M> messages = List.copyOf(unacknowledged.subList(first, inFlight));
            out.accept(new Frame<>(session, received, acknowledged + first, messages));
        }
    }
}
