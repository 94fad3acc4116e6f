package org.reachline.platform.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * A lane's incoming links. When they are too many, those that have not proved the secret give way. Runs on the I/O
 * thread.
 */
final class Acceptor {
    static final int MAX_LINKS = 8192;

    private final String name;
    private final Credentials credentials;
    private final LinkEncryption encryption;
    private final Handlers handlers;
    private final BiConsumer<Link, LinkFrame> onMessage;
    private final Set<IncomingLink> links = new LinkedHashSet<>();

    Acceptor(
            String name,
            Credentials credentials,
            LinkEncryption encryption,
            Handlers handlers,
            BiConsumer<Link, LinkFrame> onMessage) {
        this.name = name;
        this.credentials = credentials;
        this.encryption = encryption;
        this.handlers = handlers;
        this.onMessage = onMessage;
    }

    List<Link> links() {
        return List.copyOf(links);
    }

    void accept(Channel channel) {
        IncomingLink link = new IncomingLink(channel, handlers, onMessage, links::remove);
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
