package org.reachline.platform.transport;

import java.io.IOException;

/** The other end has sent another greeting than that of this version of the node protocol, or has hung up on it. */
public final class OtherProtocolException extends IOException {
    private static final long serialVersionUID = 1;

    OtherProtocolException(String message) {
        super(message);
    }
}
