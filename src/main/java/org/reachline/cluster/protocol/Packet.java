package org.reachline.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.reachline.platform.transport.Peer;

/** One transmission between a worker and a catalog member. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Packet {
    /** Keeps a worker's link to a member open, so that it is there when that member comes to lead. */
    record Standby(String worker) implements Packet {}

    /** A worker asks for a session in place of this one, with the leader of the catalog that has this id or replaces it. */
    record Seek(Peer worker, String protocols, String catalogId, long session) implements Packet {
        /** Tells whether this process has never had a session. */
        public boolean fromNewProcess() {
            return session < 0;
        }
    }

    /** Tells a worker where to seek. */
    record Referral(Peer leader) implements Packet {}

    /** The leader offers a session in place of one that it does not hold. Later offers have greater numbers. */
    record Offer(Peer leader, long replaces, long session) implements Packet {
        public boolean toNewProcess() {
            return replaces < 0;
        }
    }

    /** The leader offers none, since a node at another address is in session under the same name. */
    record NameTaken(Peer holder) implements Packet {}

    /** The leader offers none, since it has other {@link Protocols}, so that tasks and answers may mean something else. */
    record OtherRelease(String leadersRelease) implements Packet {}

    /** The leader offers none, since its catalog has been replaced, or was recovered apart from the worker's. */
    record OtherCatalog(Peer leader) implements Packet {}

    /** From a worker to the leader, with the date on its clock. With no reports it is a heartbeat. */
    record Reports(SessionFrame<Report> frame, Vitals vitals, long wallMillis) implements Packet {}

    /** The leader's own process has broken down, with these jobs' drivers and these tasks. It tells the members that may succeed it. */
    record LeaderBrokeDown(Peer node, List<String> work) implements Packet {}

    /** A worker's process is about to end. It was told to, unless it has {@code failed}. */
    record Farewell(long session, boolean failed) implements Packet {}

    /** From the leader to a worker. With no orders it is a heartbeat. */
    record Orders(SessionFrame<LeaderOrder> frame, Heartbeats pace) implements Packet {}
}
