/**
 * What the leader and its workers tell each other, and the sessions that carry it in order over a network that may
 * lose, repeat and reorder packets.
 *
 * <p>Each node holds one session with the leader, which carries orders and reports once each, and heartbeats in
 * between. The node opens the link, and the leader answers on it. Only a node's first session needs a link in the other
 * direction, which shows that its address can be reached. Heartbeats tell the node's speed and whether its heap is
 * full, and a process that ends says why ({@code Packet.Farewell}).
 */
package org.reachline.cluster.protocol;
