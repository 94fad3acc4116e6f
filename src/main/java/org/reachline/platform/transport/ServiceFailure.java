package org.reachline.platform.transport;

import java.io.IOException;

/** A node has answered a call with a failure. Unlike after other failures, it is known to be running. */
public final class ServiceFailure extends IOException {
    public ServiceFailure(Peer node, String cause) {
        super(node.name() + ": " + cause);
    }
}
