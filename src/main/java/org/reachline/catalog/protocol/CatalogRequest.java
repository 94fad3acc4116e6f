package org.reachline.catalog.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;

/** A call to a node's part of the catalog, with the type of its reply. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface CatalogRequest<R> extends NodeCall<R> {
    @Override
    default Topic topic() {
        return Topic.CATALOG;
    }

    /** Passes on a list of members, and asks for the node's standing. */
    record Look(@Nullable Roster roster) implements CatalogRequest<MemberStanding> {}

    /** A rejoining member's question to one that runs. The {@code run} is drawn anew for each attempt. */
    record Ask(String asker, long run) implements CatalogRequest<RunStanding> {}

    /** The first round of a founding: stop any run for good, and wait for this group. */
    record Close(long group, Roster roster) implements CatalogRequest<Boolean> {}

    /** Asks which copies a node has of a list's catalog. This is the second round of a founding, once all members are closed. */
    record Read(@Nullable Roster roster) implements CatalogRequest<Read.Reply> {
        /**
         * What the node holds.
         *
         * @param pledge its {@linkplain MemberStanding#pledge pledge} as it was after the reading
         * @param isOriginal whether its disk is the one on which it last acknowledged writes, as far as it can tell
         * @param reserved the highest serial that it has {@linkplain Reserve reserved}, or 0
         */
        public record Reply(long pledge, List<Holding> copies, boolean isOriginal, long reserved) {}
    }

    /** Has a member that is pledged to a group store its serial, under which a list of members is about to be issued. */
    record Reserve(GroupId group) implements CatalogRequest<Boolean> {}

    /** The last round of a founding: if still pledged, seed the group from a copy, and run from this term on. */
    record Start(GroupId group, Roster roster, long term, Peer holder, CopySummary source, Past past)
            implements CatalogRequest<Boolean> {
        /** Whether the source holds all that was acknowledged. */
        public enum Past {
            WHOLE,
            /** It does if the operator's word is right. */
            VOUCHED_FOR,
            GAP
        }

        public Position position() {
            return new Position(term, Position.SEED_INDEX);
        }
    }

    /** Asks for a page of the keys of the copy with a digest, and their values' fingerprints. */
    record ListKeys(long digest, String prefix, String after) implements CatalogRequest<FingerprintPage> {}

    /** Asks for values of the copy with a digest. */
    record ReadValues(long digest, List<String> keys) implements CatalogRequest<ValuePage> {}

    /** One of Ratis's own calls. A vote is asked for with the ticket that came with an earlier reply. A leader tells how long its last write took. */
    record Raft(
            Peer caller, long callersTicket, GroupId group, Kind kind, long ticket, long writeMillis, byte[] message)
            implements CatalogRequest<Raft.Reply> {
        public enum Kind {
            VOTE,
            APPEND,
            SNAPSHOT
        }

        /** Also tells how much space is left on the answering member's disk. */
        public record Reply(long ticket, long freeBytes, byte[] message) {}
    }

    /** Asks whether a member is writing a leader's entries or snapshot to its disk just now, or opening the copy for them. The answer needs no disk. */
    record IsAppending(String leader, GroupId group) implements CatalogRequest<Boolean> {}

    /** Asks whether a member has lost the leader of this term too, and would have the named one stand for election. */
    record Canvass(String name, GroupId group, long term, Position last) implements CatalogRequest<Canvass.Reply> {
        /** Has the ticket for the vote that may follow. */
        public record Reply(boolean supports, long ticket) {}
    }

    /**
     * Asks the leader to add or remove one member.
     *
     * @param keepsNames whether the same nodes are named afterwards, as when a leader changes the members by itself
     */
    record Regroup(Group wanted, boolean keepsNames) implements CatalogRequest<Group> {}

    /** Tells the leader of a replacement, before and after each step. The reply is whether it may go on. */
    record Succession(String former, String successor) implements CatalogRequest<Boolean> {}

    /** Tells the leader that the operator has named a member, or has given up a node that is none. The reply is the named members. */
    record Decided(String name, boolean isNamed) implements CatalogRequest<Group> {}

    /** Asks the leader for the named members. */
    record Named() implements CatalogRequest<Group> {}

    /** Asks the leader whether it is releasing a stand-in that leaves. */
    record IsHandingOver() implements CatalogRequest<Boolean> {}

    /** The operator's question to the leader for a small value of the table. One that is absent has no bytes. */
    record Get(String key) implements CatalogRequest<byte[]> {}

    /** Asks the leader to show, by a write, that a majority follows it. */
    record Confirm() implements CatalogRequest<Boolean> {}

    /** Has a member pass a {@link Confirm} on to the one that it takes for the leader. */
    record ConfirmLeader() implements CatalogRequest<Boolean> {}

    /** Asks how many bytes a node has for a copy: 0 if it cannot write. One whose disk hangs does not answer. */
    record Probe() implements CatalogRequest<Long> {}

    /** Has a node write an empty copy, so that a group can be founded though all others are lost. */
    record StartEmpty(Roster roster) implements CatalogRequest<Boolean> {}

    /** Tells the only member that a node has seen more of the catalog than it has started from. */
    record Testify(String witness, Reach origin, Reach seen) implements CatalogRequest<Boolean> {}
}
