/**
 * What the leader and its workers tell each other, and the sessions that carry it in order over a network that may
 * lose, repeat and reorder packets.
 */
package org.reachline.cluster.protocol;
