package org.reachline.platform.store;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.transport.Peer;

/** What one node's store asks of another's. A refusal or a miss is answered with a {@link Reply} of no value. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface StoreRequest {
    record Get(byte[] key) implements StoreRequest {}

    /** Asks to sync a value without showing it. The ticket tells this attempt from others for the same key. */
    record Stage(byte[] key, byte[] value, long ticket) implements StoreRequest {}

    record Publish(byte[] key, long ticket) implements StoreRequest {}

    /**
     * Tells a node of values that it should hold, and is answered with an {@link OfferReply}.
     *
     * @param copy whether it should fetch those that it lacks, or only send their readers to the holder
     */
    record Offer(Peer holder, List<Offered> values, boolean copy) implements StoreRequest {}

    /** Asks for the whole entry of a value that was offered. That does not count as a use. */
    record Fetch(String name) implements StoreRequest {}

    /** A value, and the time since its last use, which needs no common clock. */
    record Offered(String name, long unusedMillis) {}

    /** The names of the offered values that a node holds, and of those that it wants. It has no room for the others. */
    record OfferReply(List<String> held, List<String> wanted, boolean failing) {
        /** Has the sender pass this node over. */
        static final OfferReply REFUSAL = new OfferReply(List.of(), List.of(), true);
    }

    /**
     * The value that was asked for, or an empty one for a write that worked.
     *
     * @param failing whether the holder's disk takes no writes, so that values go to other nodes in its place
     * @param elsewhere a node that has offered it the value that it lacks
     */
    record Reply(
            byte @Nullable [] value,
            boolean failing,
            @Nullable Peer elsewhere) {
        Reply(byte @Nullable [] value, boolean failing) {
            this(value, failing, null);
        }

        static Reply written(boolean worked) {
            return new Reply(worked ? new byte[0] : null, !worked);
        }
    }
}
