package org.reachline.catalog.leftover;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * A copy of the catalog that lies unused on a node.
 *
 * @param handle names the copy in calls to its holder. It is random, since a folder's name may be used again.
 * @param own whether its label or the operator says that it is this catalog's. Otherwise its contents must show that.
 * @param cause tells an operator why the copy is still there, and is empty while it is {@link State#WAITING}
 */
public record Leftover(String node, String folder, String handle, boolean own, State state, String cause) {
    public enum State {
        /** No leader has come to an end with it yet. */
        @JsonProperty("waiting")
        WAITING,

        /** A merge or the deletion has failed. The leader tries again from time to time, and serves meanwhile. */
        @JsonProperty("stuck")
        STUCK,

        /** All that can be merged is in the catalog. It is merged again after its holder's next start. */
        @JsonProperty("kept")
        KEPT,

        /** Nothing shows that it is this catalog's, so it is merged only if the operator accepts it. */
        @JsonProperty("foreign")
        FOREIGN,

        /** It is merged whole, but was not made under the present secret. Only the operator deletes it. A leader without its {@linkplain MergeReceipts receipt} merges it again. */
        @JsonProperty("merged")
        MERGED
    }

    Leftover as(State newState, String newCause) {
        return new Leftover(node, folder, handle, own, newState, newCause);
    }
}
