package org.reachline.catalog;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import org.reachline.platform.transport.Peer;

/**
 * A replicated, ordered map, used on the member that leads it. Thread-safe.
 *
 * <p>Only the leader reads and writes, through a {@link Lead}. A write that completes is never lost.
 */
public interface Catalog {
    /** Stays free for the results of the jobs under way, and for a snapshot, without which no space is given back. */
    long RESERVED_DISK_BYTES = 48 << 20;

    /** Returns this member's lead, if it leads and has applied every write of earlier leaders. */
    Optional<Lead> lead();

    /** Returns the member that this one believes to lead. */
    Optional<Peer> leader();

    List<Peer> members();

    /** Returns the members of the newest list that this node has heard of, be it a member or not. */
    default List<Peer> listedMembers() {
        return List.of();
    }

    /** Returns how much longer than usual a request that writes may take, since the members' disks are slow. */
    default Duration slack() {
        return Duration.ZERO;
    }

    /** Returns the id of the catalog that this node belongs to, be it a member or not. A cluster's first has the empty id. */
    default String id() {
        return "";
    }

    /** Tells whether this node is in the catalog with an id, or in one that replaces it. */
    default boolean isInCatalog(String id) {
        return id.equals(id());
    }

    /**
     * The nodes in session with the leader, members or not.
     *
     * @param well those that could keep a copy of the catalog
     * @param spared those that could too, but are slow or drained. None of them stands in, but a named member gets its place back.
     * @param leaving the names of those that are being stopped or drained
     */
    record Workers(List<Peer> well, List<Peer> spared, Set<String> leaving) {}

    /** One unbroken period of leadership. Once it has ended, or a write has failed, all its futures fail. */
    interface Lead {
        /** Is greater than the term of every earlier lead. */
        long term();

        /** Completes when this lead has ended. */
        CompletableFuture<Void> ended();

        /** Reads this member's copy, which holds every completed write. It is current if {@link #confirm} succeeds.
         * It may wait for the disk, and throws {@link UnreadableException} if that fails. */
        Optional<byte[]> get(String key);

        /** Reads like {@link #get}, all keys with a prefix. */
        SortedMap<String, byte[]> scan(String prefix);

        /** Returns all keys with a prefix and the sizes of their values, without reading those. */
        SortedMap<String, Integer> sizes(String prefix);

        /** Returns how much disk space a majority of the members had left when they were last heard. */
        long freeBytes();

        /** Tells whether a member is known to have answered the last call to it. */
        default boolean hears(String member) {
            return false;
        }

        /** Returns for how long all calls to a member have failed. */
        default Duration outage(String member) {
            return Duration.ZERO;
        }

        /** Offers the nodes from which this lead may choose stand-ins. It chooses none before the first call. */
        default void noteWorkers(Workers workers) {}

        /** Returns the nodes that the operator has named, which are the present members unless workers stand in for some. It reads like {@link #get}. */
        default List<Peer> named(List<Peer> members) {
            return members;
        }

        /** Tells whether a node that is being drained must go on running for now, since it is a stand-in. It reads like {@link #get}. */
        default boolean needs(String node) {
            return false;
        }

        /** Completes once a majority has confirmed, after this call, that this lead stands. All that it has inherited is then durable too. */
        CompletableFuture<Void> confirm();

        /** Applies all changes or none, in the order of the calls. After a failure the changes may still apply. */
        CompletableFuture<Void> write(Map<String, byte[]> puts, Set<String> deletes);
    }
}
