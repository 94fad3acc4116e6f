package org.reachline.explore.message;

import java.util.List;
import org.reachline.platform.transport.Peer;

/**
 * How long the readers of a checkpoint wait for a node that does not answer.
 *
 * @param givenUp the nodes for which this attempt has already waited that long
 */
public record ReaderPatience(long nanos, List<Peer> givenUp) {
    public static final ReaderPatience ENDLESS = new ReaderPatience(Long.MAX_VALUE, List.of());
}
