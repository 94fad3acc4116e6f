package org.reachline.platform.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import java.util.Map;

/**
 * Moves an accepted connection to a topic's own lane if its first byte asks for that, so that not even its handshake
 * waits behind other links. Stands first in the pipeline, and leaves it at that byte.
 */
final class LaneSwitch extends ChannelInboundHandlerAdapter {
    /** The topics that have a lane of their own, and their marks, which start neither a TLS record nor a greeting. */
    static final ImmutableBiMap<Topic, Byte> MARKS =
            ImmutableBiMap.of(Topic.CATALOG, (byte) 'C', Topic.SCHEDULE, (byte) 'S');

    private final Map<Topic, Lane> lanes;

    LaneSwitch(Map<Topic, Lane> lanes) {
        this.lanes = lanes;
    }

    /** Returns the handler that stands first in a dialer's pipeline, to ask for the lane of this mark. */
    static ChannelHandler request(byte mark) {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                var _ = context.write(Unpooled.wrappedBuffer(new byte[] {mark}), context.voidPromise());
                context.fireChannelActive();
            }
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        Topic topic = MARKS.inverse().get(input.getByte(input.readerIndex()));
        if (topic != null) {
            move(context.channel(), requireNonNull(lanes.get(topic)), input.skipBytes(1));
        } else {
            context.pipeline().remove(this);
            context.fireChannelRead(input);
        }
    }

    private static void move(Channel channel, Lane lane, ByteBuf rest) {
        ChannelPipeline pipeline = channel.pipeline();
        channel.config().setAutoRead(false);
        while (pipeline.first() != null) {
            pipeline.removeFirst();
        }
        var _ = channel.deregister()
                .addListener(_ -> lane.thread().register(channel).addListener(registered -> {
                    if (registered.isSuccess()) {
                        lane.acceptor().accept(channel);
                        pipeline.fireChannelRead(rest).fireChannelReadComplete();
                        channel.config().setAutoRead(true);
                    } else {
                        rest.release();
                    }
                }));
    }
}
