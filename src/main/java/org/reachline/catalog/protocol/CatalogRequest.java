package org.reachline.catalog.protocol;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

    /** The operator's question for a node's standing. It changes nothing. */
    record Look() implements CatalogRequest<Look.Reply> {
        /**
         * A node that holds no copy of the catalog has no standing.
         *
         * @param damaged whether its copy serves only for a recovery, which would get as far as the standing tells
         * @param callers nodes that have called it and may hold a copy, if it has none or a superseded one
         */
        public record Reply(@Nullable MemberStanding standing, boolean damaged, Set<Peer> callers) {
            public static Reply of(@Nullable MemberStanding standing, boolean damaged) {
                return new Reply(standing, damaged, Set.of());
            }
        }

        @Override
        public Class<Look.Reply> replyType() {
            return Look.Reply.class;
        }
    }

    /** A member's question for another's standing. The {@code run} is drawn anew each time the asker starts. */
    record Ask(MemberStanding asker, long run) implements CatalogRequest<Ask.Reply> {
        /** A node without a copy has no standing. One with another catalog's answers only if it {@link MemberStanding#mayBePastOf}. */
        public record Reply(@Nullable MemberStanding standing) {}

        @Override
        public Class<Ask.Reply> replyType() {
            return Ask.Reply.class;
        }
    }

    /** A member's question for the entries that follow its log, to one that cannot be elected. */
    record Tail(MemberStanding asker) implements CatalogRequest<byte[]> {
        @Override
        public Class<byte[]> replyType() {
            return byte[].class;
        }
    }

    /** One of Ratis's own calls. A vote is asked for with the ticket that came with an earlier reply. */
    record Raft(MemberStanding caller, Kind kind, long ticket, byte[] message) implements CatalogRequest<Raft.Reply> {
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

    /** The operator's question whether a node runs. The reply waits for no disk. */
    record Ping() implements CatalogRequest<Boolean> {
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

    /** Asks for the bytes of the snapshot and the log of a node's copy. */
    record Measure(long generation) implements CatalogRequest<Long> {
        @Override
        public Class<Long> replyType() {
            return Long.class;
        }
    }

    /** Asks for the names of the files that hold the snapshot and the log of a node's copy. */
    record ListFiles(long generation) implements CatalogRequest<String[]> {
        @Override
        public Class<String[]> replyType() {
            return String[].class;
        }
    }

    /** Asks for the next bytes of such a file. None are its end. */
    record ReadFile(long generation, String name, long offset) implements CatalogRequest<byte[]> {
        @Override
        public Class<byte[]> replyType() {
            return byte[].class;
        }
    }

    /**
     * Tells a node to acknowledge nothing more in a generation that a new one is about to supersede. The reply waits for
     * no disk.
     *
     * @param founder the node that makes the new generation
     * @param first the roster with which that starts
     */
    record Fence(Peer founder, Roster first) implements CatalogRequest<Boolean> {
        public Fence {
            requireNonNull(founder);
            requireNonNull(first);
        }

        public long generation() {
            return first.group().generation();
        }

        public boolean covers(Roster copy) {
            return first.group().isLaterThan(copy.group()) && copy.sharesCatalogWith(first);
        }

        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /** A fenced member's question whether the founder has made a generation, or may yet. A no is final. */
    record Outcome(long generation) implements CatalogRequest<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    /**
     * Asks a node to start a new generation. The reply is the time of that copy's last change, or 0.
     *
     * @param absent the former members that are not among the successors, or are at another address
     * @param certificates those by which the successors' copies know the catalog
     * @param copies where all stood that had a log when the recovery was planned
     * @param seen where the asked node stood when the recovery was planned, if it had a copy
     * @param lender the node whose copy to start from, if not from its own
     */
    record Restart(
            Group successors,
            List<Peer> absent,
            Set<String> certificates,
            List<MemberStanding> copies,
            @Nullable MemberStanding seen,
            @Nullable MemberStanding lender)
            implements CatalogRequest<Long> {
        /** Tells whether the asked node's copy has since gained what this recovery would give up. */
        public boolean isOvertakenBy(MemberStanding own) {
            if (seen == null || !seen.holdsLog()) {
                return own.holdsLog() && (lender == null || own.isAheadOf(lender));
            }
            return own.holdsLog()
                    && (lender == null
                            ? own.group().isLaterThan(seen.group())
                            : own.isAheadOf(seen) && own.isAheadOf(lender));
        }

        @Override
        public Class<Long> replyType() {
            return Long.class;
        }
    }
}
