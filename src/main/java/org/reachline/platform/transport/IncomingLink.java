package org.reachline.platform.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The acceptor's end of a link: hands messages and requests to their handlers, and sends the replies. */
final class IncomingLink extends Link {
    /** A dialer that has been owed a sign of life for this long gets one. Any frame will do, so few are needed. */
    private static final int ALIVE_TICKS = 3;

    private static final int MAX_OPEN_REQUESTS = 1 << 17;
    private static final LinkFrame ALIVE = new LinkFrame(LinkFrame.Kind.ALIVE, Topic.SCHEDULE, 0, new byte[0]);

    /** The time for a handshake runs from the connection's start, also if it moves to another lane. */
    private static final AttributeKey<Integer> SILENT_TICKS = AttributeKey.valueOf("silentTicks");

    private final String origin;
    private final Handlers handlers;
    private final BiConsumer<Link, LinkFrame> onMessage;
    private final Executor ioThread;
    private final Consumer<IncomingLink> onClose;
    private int openRequests;
    private int silentTicks;
    private boolean heardSinceSent;
    private int owingTicks;

    IncomingLink(
            Channel channel, Handlers handlers, BiConsumer<Link, LinkFrame> onMessage, Consumer<IncomingLink> onClose) {
        origin = String.valueOf(channel.remoteAddress());
        this.handlers = handlers;
        this.onMessage = onMessage;
        ioThread = channel.eventLoop();
        silentTicks = Objects.requireNonNullElse(channel.attr(SILENT_TICKS).get(), 0);
        this.onClose = onClose;
    }

    @Override
    void heard() {
        heardSinceSent = true;
        silentTicks = 0;
    }

    @Override
    void received(LinkFrame frame) throws IOException {
        switch (frame.kind()) {
            case MESSAGE -> onMessage.accept(this, frame);
            case REQUEST -> answer(frame.topic(), frame.call(), frame.payload());
            case REPLY, FAILURE, ALIVE -> throw new IOException("the dialer sent a " + frame.kind());
        }
    }

    @Override
    void send(LinkFrame frame, CompletableFuture<Void> sent) {
        if (offer(frame, sent)) {
            heardSinceSent = false;
            owingTicks = 0;
        } else {
            close("the dialer does not take what it is sent");
        }
    }

    @Override
    void tick() {
        if ((heardSinceSent || openRequests > 0) && ++owingTicks >= ALIVE_TICKS && !hasUnsentFrames()) {
            reply(ALIVE);
        }
        if (++silentTicks > (isProven() ? 2 * IDLE_TICKS : HANDSHAKE_TICKS) && openRequests == 0) {
            close("the dialer is silent");
        }
    }

    /** A connection that moves to another lane gets a new link there. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        context.channel().attr(SILENT_TICKS).set(silentTicks);
        onClose.accept(this);
    }

    @Override
    void closed(IOException cause) {
        onClose.accept(this);
    }

    @Override
    public String toString() {
        return "the link from " + origin;
    }

    private void answer(Topic topic, int call, byte[] request) throws IOException {
        if (++openRequests > MAX_OPEN_REQUESTS) {
            throw new IOException("too many open requests");
        }
        var _ = handlers.answer(topic, request)
                .whenCompleteAsync(
                        (payload, failure) -> {
                            openRequests--;
                            reply(
                                    failure == null
                                            ? new LinkFrame(LinkFrame.Kind.REPLY, topic, call, payload)
                                            : new LinkFrame(
                                                    LinkFrame.Kind.FAILURE,
                                                    topic,
                                                    call,
                                                    Throwables.getRootCause(failure)
                                                            .toString()
                                                            .getBytes(UTF_8)));
                        },
                        ioThread);
    }

    private void reply(LinkFrame frame) {
        send(frame, new CompletableFuture<>());
    }
}
