package org.reachline.cluster.protocol;

import java.util.List;

/**
 * A run of one session's messages.
 *
 * @param received how many messages the sender has had from the other side
 * @param first how many messages of this side precede these
 */
public record SessionFrame<M extends SessionMessage>(long session, long received, long first, List<M> messages) {}
