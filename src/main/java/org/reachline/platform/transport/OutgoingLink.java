package org.reachline.platform.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** The dialer's end of a link: sends one topic's messages and requests to one peer, and matches the replies. */
final class OutgoingLink extends Link {
    /** Control links give up early, since after a partition a new connection beats TCP's growing wait to resend. */
    private static final int CONTROL_SILENCE_TICKS = 7;

    private static final int BULK_SILENCE_TICKS = 20;
    private static final int MAX_OPEN_CALLS = 1 << 16;

    private final Peer peer;
    private final Topic topic;
    private final BiConsumer<Link, LinkFrame> onMessage;
    private final Runnable onClose;
    private final Map<Integer, CompletableFuture<byte[]>> openCalls = new ConcurrentHashMap<>();
    private int lastCall;
    private boolean sentSinceHeard;
    private int silentTicks;
    private int idleTicks;

    OutgoingLink(Peer peer, Topic topic, BiConsumer<Link, LinkFrame> onMessage, Runnable onClose) {
        this.peer = peer;
        this.topic = topic;
        this.onMessage = onMessage;
        this.onClose = onClose;
    }

    @Override
    void send(LinkFrame frame, CompletableFuture<Void> sent) {
        if (offer(frame, sent)) {
            sentSinceHeard = true;
            idleTicks = 0;
        }
    }

    void call(byte[] payload, CompletableFuture<Void> sent, CompletableFuture<byte[]> reply) {
        if (openCalls.size() >= MAX_OPEN_CALLS) {
            sent.completeExceptionally(new IOException(this + " has too many open calls"));
            return;
        }
        int call = ++lastCall;
        openCalls.put(call, reply);
        var _ = reply.whenComplete((_, _) -> openCalls.remove(call));
        send(new LinkFrame(LinkFrame.Kind.REQUEST, topic, call, payload), sent);
    }

    /** Tells whether closing would lose nothing. */
    boolean isIdle() {
        return !sentSinceHeard && !hasUnsentFrames() && openCalls.isEmpty();
    }

    @Override
    void heard() {
        sentSinceHeard = false;
        silentTicks = 0;
    }

    @Override
    void received(LinkFrame frame) throws IOException {
        CompletableFuture<byte[]> reply = openCalls.get(frame.call());
        switch (frame.kind()) {
            case MESSAGE -> onMessage.accept(this, frame);
            case REQUEST -> throw new IOException("the acceptor sent a " + frame.kind());
            case ALIVE -> {}
            case REPLY -> {
                if (reply != null) {
                    reply.complete(frame.payload());
                }
            }
            case FAILURE -> {
                if (reply != null) {
                    reply.completeExceptionally(new ServiceFailure(peer, new String(frame.payload(), UTF_8)));
                }
            }
        }
    }

    @Override
    void tick() {
        if (isIdle()) {
            if (++idleTicks > IDLE_TICKS) {
                close("it is idle");
            }
        } else if (++silentTicks > silenceLimit()) {
            close("no answer for " + TICK.multipliedBy(silenceLimit()).toSeconds() + " s");
        }
    }

    @Override
    void closed(IOException cause) {
        onClose.run();
        openCalls.values().forEach(reply -> reply.completeExceptionally(cause));
    }

    @Override
    public String toString() {
        return "the link to " + peer.name() + " at " + peer.host() + ":" + peer.port();
    }

    private int silenceLimit() {
        if (isConnected() && !isProven()) {
            return HANDSHAKE_TICKS;
        }
        return switch (topic) {
            case SCHEDULE, CATALOG -> CONTROL_SILENCE_TICKS;
            case EXPLORE, SEGMENTS, STORE, LEFTOVERS, EXPORT -> BULK_SILENCE_TICKS;
        };
    }
}
