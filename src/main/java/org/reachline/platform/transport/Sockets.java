package org.reachline.platform.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import jdk.net.ExtendedSocketOptions;

/** The settings of every link's socket: little memory for each, and short turns. */
final class Sockets {
    private static final int PAGE_BYTES = 8 << 10;

    /** Memory is taken 2^7 pages, 1 MiB, at a time. */
    private static final int CHUNK_ORDER = 7;

    private static final int READS_PER_TURN = 4;
    private static final int PROBE_SECONDS = 3;
    private static final int MOST_UNANSWERED_PROBES = 10;
    private static final ByteBufAllocator BUFFERS =
            new PooledByteBufAllocator(true, 1, 1, PAGE_BYTES, CHUNK_ORDER, 0, 0, false);

    private Sockets() {}

    static void configure(Channel channel) {
        channel.config().setAllocator(BUFFERS);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(READS_PER_TURN));
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        // Lets a node that restarts listen on a port that some outgoing link has borrowed meanwhile.
        channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
        probeWhileIdle(channel.config());
    }

    /**
     * A machine that loses power closes no connection. Once it is back, each idle link to it would swallow the next
     * message, and so stall searches long after the fault. A probe draws the reset that closes such a link, before the
     * node on that machine has started.
     */
    private static void probeWhileIdle(ChannelConfig config) {
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), PROBE_SECONDS);
        config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), PROBE_SECONDS);
        config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), MOST_UNANSWERED_PROBES);
    }
}
