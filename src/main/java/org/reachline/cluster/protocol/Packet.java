package org.reachline.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.reachline.transport.Peer;

/** One transmission between a worker and a catalog member. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Packet {
    /** A worker hears nothing in this session and looks for the leader. A follower passes this on, once. */
    record Seek(Peer worker, long session, boolean forwarded) implements Packet {}

    /** The leader offers a session in place of one that it does not hold. Later offers have greater numbers. */
    record Offer(Peer leader, long replaces, long session) implements Packet {}

    /** From a worker to the leader. With no reports it is a heartbeat. */
    record Reports(Frame<Report> frame, Vitals vitals) implements Packet {}

    /** From the leader to a worker. With no orders it is a heartbeat. */
    record Orders(Frame<Order> frame) implements Packet {}
}
