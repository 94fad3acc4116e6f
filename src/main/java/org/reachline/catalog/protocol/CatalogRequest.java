package org.reachline.catalog.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/** A call to a node's part of the catalog, with the type of its reply. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CatalogRequest<R> {
    Class<R> replyType();

    default CompletableFuture<R> send(Transport transport, Peer to, Duration timeout) {
        return transport
                .call(to, Topic.CATALOG, Cbor.write(this), timeout)
                .thenApply(reply -> Cbor.read(reply, replyType()));
    }

    /** Sends this to all nodes at once and waits, and returns the replies of those that gave one. */
    default Map<Peer, R> sendToAll(Transport transport, Collection<Peer> nodes, Duration timeout) {
        return sendToAll(transport, nodes, timeout, (_, _) -> {});
    }

    /** Also tells, on any thread, why each of the others gave none. */
    default Map<Peer, R> sendToAll(
            Transport transport, Collection<Peer> nodes, Duration timeout, BiConsumer<Peer, Throwable> onFailure) {
        Map<Peer, R> replies = new ConcurrentHashMap<>();
        CompletableFuture.allOf(nodes.stream()
                        .map(node -> send(transport, node, timeout)
                                .thenAccept(reply -> replies.put(node, reply))
                                .exceptionally(failure -> {
                                    onFailure.accept(node, Throwables.getRootCause(failure));
                                    return null;
                                }))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        return replies;
    }

    /** Sends this and waits for the reply. */
    default R call(Transport transport, Peer to, Duration timeout) throws IOException {
        try {
            return send(transport, to, timeout).join();
        } catch (CompletionException e) {
            throw new IOException(Throwables.getRootCause(e).getMessage(), e);
        }
    }

    /** Passes on a list of members, and asks for the node's standing. */
    record Look(@Nullable Roster roster) implements CatalogRequest<MemberStanding> {
        @Override
        public Class<MemberStanding> replyType() {
            return MemberStanding.class;
        }
    }

    /** A rejoining member's question to one that runs. The {@code run} is drawn anew for each attempt. */
    record Ask(String asker, long run) implements CatalogRequest<RunStanding> {
        @Override
        public Class<RunStanding> replyType() {
            return RunStanding.class;
        }
    }

    /** The first round of a founding: stop any run, and wait for this group. */
    record Close(long group, Roster roster) implements CatalogRequest<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /** Asks which copies a node has. This is the second round of a founding, once all members are closed. */
    record Read(@Nullable Roster roster) implements CatalogRequest<Read.Reply> {
        /** Tells the node's {@linkplain MemberStanding#pledge pledge} as it was after the reading. */
        public record Reply(long pledge, List<CopySummary> copies) {}

        @Override
        public Class<Read.Reply> replyType() {
            return Read.Reply.class;
        }
    }

    /** The last round of a founding: if still pledged, seed the group from a copy, and run from this term on. */
    record Start(GroupId group, Roster roster, long term, Peer holder, CopySummary source)
            implements CatalogRequest<Boolean> {
        public Position position() {
            return new Position(term, Position.SEED_INDEX);
        }

        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /** Asks for a page of the keys of the copy with a digest, and their values' fingerprints. */
    record ListKeys(long digest, String from) implements CatalogRequest<ListKeys.Reply> {
        public record Reply(SortedMap<String, Long> fingerprints) {}

        @Override
        public Class<ListKeys.Reply> replyType() {
            return ListKeys.Reply.class;
        }
    }

    /** Asks for values of the copy with a digest. */
    record ReadValues(long digest, List<String> keys) implements CatalogRequest<byte[][]> {
        @Override
        public Class<byte[][]> replyType() {
            return byte[][].class;
        }
    }

    /** One of Ratis's own calls. A vote is asked for with the ticket that came with an earlier reply. */
    record Raft(Peer caller, GroupId group, Kind kind, long ticket, byte[] message)
            implements CatalogRequest<Raft.Reply> {
        public enum Kind {
            VOTE,
            APPEND,
            SNAPSHOT
        }

        /** Also tells how much space is left on the answering member's disk. */
        public record Reply(long ticket, long freeBytes, byte[] message) {}

        @Override
        public Class<Raft.Reply> replyType() {
            return Raft.Reply.class;
        }
    }

    /** Asks the leader to add or remove one member. */
    record Regroup(Group wanted) implements CatalogRequest<Group> {
        @Override
        public Class<Group> replyType() {
            return Group.class;
        }
    }

    /** Tells the leader of a replacement, before and after each step. The reply is whether it may go on. */
    record Succession(String former, String successor) implements CatalogRequest<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /** The operator's question to the leader for a small value of the table. One that is absent has no bytes. */
    record Get(String key) implements CatalogRequest<byte[]> {
        @Override
        public Class<byte[]> replyType() {
            return byte[].class;
        }
    }

    /** Asks the leader to show, by a write, that a majority follows it. */
    record Confirm() implements CatalogRequest<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /** Asks how many bytes a node has for a copy: 0 if it cannot write. One whose disk hangs does not answer. */
    record Probe() implements CatalogRequest<Long> {
        @Override
        public Class<Long> replyType() {
            return Long.class;
        }
    }

    /** Has a node write an empty copy, so that a group can be founded though all others are lost. */
    record StartEmpty(Roster roster) implements CatalogRequest<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }
}
