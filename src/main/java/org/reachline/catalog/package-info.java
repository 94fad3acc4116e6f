/**
 * The replicated record of jobs, results and checkpoints.
 *
 * <p>A write goes from {@code BatchingLead} through {@code raft.Replica} and Ratis's log into {@code disk.Table}. A
 * call from another node goes through {@code CatalogRequestHandler} to that replica. {@code ReplicaSupervisor} starts a replica on the copy
 * that {@code LocalCopyManager} holds, and {@code Surveyor} admits it. {@code CatalogAdmin} runs in the operator's command.
 */
package org.reachline.catalog;
