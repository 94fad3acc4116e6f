package org.reachline.platform.transport;

import com.google.common.base.Suppliers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;

/** Puts TLS on every link beyond loopback. A cluster on one machine never loads it. Thread-safe. */
final class LinkEncryption {
    private static final byte TLS_HANDSHAKE_RECORD = 0x16;

    private final Predicate<InetAddress> mayBePlain;
    private final Supplier<SslContext> client;
    private final Supplier<SslContext> server;

    LinkEncryption(Credentials credentials, Predicate<InetAddress> mayBePlain) {
        this.mayBePlain = mayBePlain;
        Supplier<ClusterCertificate> cluster = Suppliers.memoize(() -> new ClusterCertificate(credentials));
        client = Suppliers.memoize(() -> build(SslContextBuilder.forClient()
                .endpointIdentificationAlgorithm(null)
                .trustManager(new PinnedTrust(cluster.get().certificate()))));
        server = Suppliers.memoize(() -> build(
                SslContextBuilder.forServer(cluster.get().key(), cluster.get().certificate())));
    }

    /**
     * Rehearses a TLS handshake if links at this address need one, so that the first link does not pay for loading it.
     */
    void prepareFor(InetAddress address) {
        if (mayBePlain.test(address)) {
            return;
        }
        EmbeddedChannel acceptor = new EmbeddedChannel();
        acceptor.pipeline().addLast(handler(server.get(), acceptor));
        EmbeddedChannel dialer = new EmbeddedChannel();
        dialer.pipeline().addLast(handler(client.get(), dialer));
        while (!dialer.outboundMessages().isEmpty()) {
            acceptor.writeInbound(dialer.<Object>readOutbound());
            while (!acceptor.outboundMessages().isEmpty()) {
                dialer.writeInbound(acceptor.<Object>readOutbound());
            }
        }
        dialer.finishAndReleaseAll();
        acceptor.finishAndReleaseAll();
    }

    void secureOutgoing(Channel channel, InetAddress remote) {
        if (!mayBePlain.test(remote)) {
            channel.pipeline().addFirst(handler(client.get(), channel));
        }
    }

    /** Returns a handler that accepts TLS from anywhere, since a proxy may hide that the dialer is far away. */
    ChannelHandler forIncoming() {
        return new ByteToMessageDecoder() {
            @Override
            protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
                    throws IOException {
                if (input.getByte(input.readerIndex()) == TLS_HANDSHAKE_RECORD) {
                    context.pipeline().replace(this, null, handler(server.get(), context.channel()));
                } else if (mayBePlain.test(
                        ((InetSocketAddress) context.channel().remoteAddress()).getAddress())) {
                    context.pipeline().remove(this);
                } else {
                    input.skipBytes(input.readableBytes());
                    throw new IOException("a link from beyond loopback must use TLS");
                }
            }
        };
    }

    private static SslHandler handler(SslContext context, Channel channel) {
        SslHandler handler = context.newHandler(channel.alloc());
        handler.setHandshakeTimeoutMillis(0); // The link's own limit on silence covers the handshake.
        return handler;
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            return builder.protocols(ClusterCertificate.PROTOCOL).build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
