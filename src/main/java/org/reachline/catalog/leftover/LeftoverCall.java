package org.reachline.catalog.leftover;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;

/** A call between a leftover's holder and the leader, with the type of its reply. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface LeftoverCall<R> {
    Class<R> replyType();

    default CompletableFuture<R> send(Transport transport, Peer to, Duration timeout) {
        return transport
                .call(to, Topic.LEFTOVERS, Cbor.write(this), timeout)
                .thenApply(reply -> Cbor.read(reply, replyType()));
    }

    /** All leftovers of one node. It is sent unasked too, and then gets no reply worth reading. */
    record Offer(Peer holder, List<Leftover> leftovers) implements LeftoverCall<Boolean> {
        @Override
        public Class<Boolean> replyType() {
            return Boolean.class;
        }
    }

    record AskForOffer() implements LeftoverCall<Offer> {
        @Override
        public Class<Offer> replyType() {
            return Offer.class;
        }
    }

    record ListKeys(String handle, String prefix, String after) implements LeftoverCall<PagedTable.FingerprintPage> {
        @Override
        public Class<PagedTable.FingerprintPage> replyType() {
            return PagedTable.FingerprintPage.class;
        }
    }

    record ReadValues(String handle, List<String> keys) implements LeftoverCall<PagedTable.ValuePage> {
        @Override
        public Class<PagedTable.ValuePage> replyType() {
            return PagedTable.ValuePage.class;
        }
    }

    /** Confirms that all contents of a leftover are durable in the catalog. */
    record Release(String handle) implements LeftoverCall<Offer> {
        @Override
        public Class<Offer> replyType() {
            return Offer.class;
        }
    }

    /** Tells why a leftover is not released. */
    record Retain(String handle, Leftover.State state, String cause) implements LeftoverCall<Offer> {
        @Override
        public Class<Offer> replyType() {
            return Offer.class;
        }
    }
}
