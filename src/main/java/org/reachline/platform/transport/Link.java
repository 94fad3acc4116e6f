package org.reachline.platform.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.concurrent.ThreadFailures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection. It carries frames once the handshake is done, and any error closes it. Runs on the I/O
 * thread.
 */
abstract sealed class Link extends SimpleChannelInboundHandler<ByteBuf> permits OutgoingLink, IncomingLink {
    /** Time is counted in ticks of the I/O thread, so that a pause of this process is not held against its peers. */
    static final Duration TICK = Duration.ofSeconds(1);

    /** The dialer closes a link that has been unused for this long. */
    static final int IDLE_TICKS = 120;

    /** Both ends wait this long for a handshake. To start it again would only add to the load that delays it. */
    static final int HANDSHAKE_TICKS = 20;

    private static final Logger LOG = LoggerFactory.getLogger(Link.class);

    /** After so many chunks in a row, other links get their turn. */
    private static final int CHUNKS_PER_TURN = 4;

    private final FrameReader reader = new FrameReader();
    private final FrameQueue queue = new FrameQueue();
    private @Nullable Channel channel;
    private boolean proven;
    private volatile boolean closed;
    private boolean turnScheduled;

    /** Tells that bytes have arrived from the proven other end. */
    abstract void heard();

    abstract void received(LinkFrame frame) throws IOException;

    /** Queues a frame, or fails its future. */
    abstract void send(LinkFrame frame, CompletableFuture<Void> sent);

    abstract void tick();

    /** Is called once, before any future of this link fails. */
    abstract void closed(IOException cause);

    final boolean isProven() {
        return proven;
    }

    /** Tells whether the other machine has taken the connection, which it does even while its node is too busy to. */
    final boolean isConnected() {
        return channel != null && channel.isActive();
    }

    final boolean isClosed() {
        return closed;
    }

    final boolean hasUnsentFrames() {
        return !queue.isEmpty();
    }

    /** Queues a frame, or fails its future and returns false if the link is closed or full. */
    final boolean offer(LinkFrame frame, CompletableFuture<Void> sent) {
        if (closed || !queue.offer(frame, sent)) {
            sent.completeExceptionally(new IOException(this + (closed ? " is closed" : " is full")));
            return false;
        }
        scheduleTurn();
        return true;
    }

    final void close(String reason) {
        close(reason, IOException::new);
    }

    private void close(String reason, Function<String, IOException> failure) {
        if (closed) {
            return;
        }
        closed = true;
        IOException cause = failure.apply(this + ": " + reason);
        LOG.debug("Closing {}: {}", this, reason);
        closed(cause);
        queue.failAll(cause);
        if (channel != null) {
            var _ = channel.close();
        }
    }

    final void close(Throwable error) {
        Throwable root = Throwables.getRootCause(error);
        close(
                Objects.requireNonNullElse(root.getMessage(), root.toString()),
                root instanceof OtherProtocolException ? OtherProtocolException::new : IOException::new);
    }

    @Override
    public final void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == Handshake.Event.PROVEN) {
            proven = true;
            heard();
            scheduleTurn();
        }
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf input) throws IOException {
        if (!proven || closed) {
            return;
        }
        heard();
        for (LinkFrame frame = reader.next(input); frame != null && !closed; frame = reader.next(input)) {
            received(frame);
        }
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        scheduleTurn();
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        close("the other end closed it");
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof Error && !(error instanceof OutOfMemoryError)) {
            ThreadFailures.report(error);
        }
        close(error);
    }

    private boolean canWrite() {
        return proven && !closed && !queue.isEmpty() && requireNonNull(channel).isWritable();
    }

    private void scheduleTurn() {
        if (!turnScheduled && canWrite()) {
            turnScheduled = true;
            requireNonNull(channel).eventLoop().execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        try {
            for (int chunk = 0; chunk < CHUNKS_PER_TURN && canWrite(); chunk++) {
                queue.writeChunk(requireNonNull(channel));
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            close(e);
        }
        turnScheduled = false;
        scheduleTurn();
    }
}
