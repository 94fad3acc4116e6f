package org.reachline.catalog.leftover;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.reachline.catalog.protocol.FingerprintPage;
import org.reachline.catalog.protocol.NodeCall;
import org.reachline.catalog.protocol.ValuePage;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;

/** A call between a leftover's holder and the leader, with the type of its reply. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface LeftoverCall<R> extends NodeCall<R> {
    @Override
    default Topic topic() {
        return Topic.LEFTOVERS;
    }

    /** All leftovers of one node. It is sent unasked too, and then gets no reply worth reading.
     *
     * @param catalogId that of the catalog which its holder is in. No rival of that may take them.
     * @param more whether it is {@linkplain LeftoverCopies#isAboutToGrow about to have another}
     */
    record Offer(Peer holder, String catalogId, List<Leftover> leftovers, boolean more)
            implements LeftoverCall<Boolean> {}

    record AskForOffer() implements LeftoverCall<Offer> {}

    record ListKeys(String handle, String prefix, String after) implements LeftoverCall<FingerprintPage> {}

    record ReadValues(String handle, List<String> keys) implements LeftoverCall<ValuePage> {}

    /** Confirms that all contents of a leftover are durable in the catalog. */
    record Release(String handle) implements LeftoverCall<Offer> {}

    /** Has a merged copy offered again, since the catalog has no receipt for it. */
    record Reopen(String handle) implements LeftoverCall<Offer> {}

    /** Tells why a leftover is not released. */
    record Retain(String handle, Leftover.State state, String cause) implements LeftoverCall<Offer> {}

    /** The operator says that a leftover is to be merged, whoever's it is. */
    record Accept(String handle) implements LeftoverCall<Offer> {}
}
