package org.reachline.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A node's incoming links. When they are too many, those that have not proved the secret give way. Runs on the I/O
 * thread.
 */
@ChannelHandler.Sharable
final class Acceptor extends ChannelInitializer<Channel> {
    static final int MAX_LINKS = 8192;

    private final String name;
    private final Credentials credentials;
    private final LinkEncryption encryption;
    private final Handlers handlers;
    private final Set<IncomingLink> links = new LinkedHashSet<>();

    Acceptor(String name, Credentials credentials, LinkEncryption encryption, Handlers handlers) {
        this.name = name;
        this.credentials = credentials;
        this.encryption = encryption;
        this.handlers = handlers;
    }

    List<Link> links() {
        return List.copyOf(links);
    }

    @Override
    protected void initChannel(Channel channel) {
        Sockets.configure(channel);
        IncomingLink link =
                new IncomingLink(String.valueOf(channel.remoteAddress()), handlers, channel.eventLoop(), links::remove);
        channel.pipeline()
                .addLast(encryption.forIncoming(), new Handshake(credentials, Handshake.Role.ACCEPTOR, name), link);
        links.add(link);
        if (links.size() > MAX_LINKS) {
            links.stream()
                    .filter(other -> !other.isProven())
                    .findFirst()
                    .orElse(link)
                    .close("this node has too many links");
        }
    }
}
