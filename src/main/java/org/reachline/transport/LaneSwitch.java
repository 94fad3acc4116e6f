package org.reachline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;

/**
 * Moves an accepted connection to the catalog's lane if its first byte asks for that, so that not even its handshake
 * waits behind other links. Stands first in the pipeline, and leaves it at that byte.
 */
final class LaneSwitch extends ChannelInboundHandlerAdapter {
    /** Starts neither a TLS record nor a greeting. */
    private static final byte CATALOG_MARK = 'C';

    private final Lane catalog;

    LaneSwitch(Lane catalog) {
        this.catalog = catalog;
    }

    /** Returns the handler that stands first in a dialer's pipeline, to ask for the catalog's lane. */
    static ChannelHandler request() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
                var _ = context.write(Unpooled.wrappedBuffer(new byte[] {CATALOG_MARK}), context.voidPromise());
                context.fireChannelActive();
            }
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        if (input.getByte(input.readerIndex()) == CATALOG_MARK) {
            move(context.channel(), input.skipBytes(1));
        } else {
            context.pipeline().remove(this);
            context.fireChannelRead(input);
        }
    }

    private void move(Channel channel, ByteBuf rest) {
        ChannelPipeline pipeline = channel.pipeline();
        channel.config().setAutoRead(false);
        while (pipeline.first() != null) {
            pipeline.removeFirst();
        }
        var _ = channel.deregister()
                .addListener(_ -> catalog.thread().register(channel).addListener(registered -> {
                    if (registered.isSuccess()) {
                        catalog.acceptor().accept(channel);
                        pipeline.fireChannelRead(rest).fireChannelReadComplete();
                        channel.config().setAutoRead(true);
                    } else {
                        rest.release();
                    }
                }));
    }
}
