package org.reachline.platform.store;

import java.util.List;

/** The nodes that would hold a value do not answer, so it is neither found nor known to be absent. */
public final class StoreUnreachableException extends RuntimeException {
    public StoreUnreachableException(List<String> silentNodes) {
        super("the store's nodes " + silentNodes + " do not answer");
    }
}
