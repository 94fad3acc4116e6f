/**
 * The replicated record of jobs, results and checkpoints.
 *
 * <p>Raft assumes that a group's history never forks, which old disks would break. Four rules keep it so:
 *
 * <ol>
 *   <li>A group is never resumed from disks alone. A restarted member rejoins only through a confirmed leader ({@code
 *       ReplicaSupervisor} and {@code guard}), or by a note in memory that running members bear out ({@code Resumption}).
 *   <li>Without a leader, all members together found a new group ({@code Founder}). They also wait for any node that a member's connection file
 *       names and that the catalog has never had. A majority is enough only on the operator's word ({@code RestartCommand}).
 *   <li>If most of their disks are empty or copied, they wait for the operator. A recovery makes a catalog with a new id ({@code
 *       protocol.Lineage}). Nodes follow an id that replaces their own, and ignore any other. No clock orders anything.
 *   <li>Every other copy of this cluster is imported, which only inserts, and is deleted only then ({@code leftover}).
 * </ol>
 *
 * <p>A write goes from {@code BatchingLead} through {@code raft.Replica} and Ratis's log into {@code disk.Table}. A
 * call from another node goes through {@code CatalogRequestHandler}. {@code CatalogAdmin} runs in the operator's command. The leader's {@code
 * Healer} replaces members that are gone.
 */
package org.reachline.catalog;
