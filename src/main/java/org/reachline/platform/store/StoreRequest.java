package org.reachline.platform.store;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** What one node's store asks of another's. A refusal or a miss is answered with a {@link Reply} of no value. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface StoreRequest {
    record Get(byte[] key) implements StoreRequest {}

    /** Asks to sync a value without showing it. The ticket tells this attempt from others for the same key. */
    record Stage(byte[] key, byte[] value, long ticket) implements StoreRequest {}

    record Publish(byte[] key, long ticket) implements StoreRequest {}

    /**
     * The value that was asked for, or an empty one for a write that worked.
     *
     * @param failing whether the holder's disk takes no writes, so that values go to other nodes in its place
     */
    record Reply(byte @Nullable [] value, boolean failing) {
        static Reply written(boolean worked) {
            return new Reply(worked ? new byte[0] : null, !worked);
        }
    }
}
