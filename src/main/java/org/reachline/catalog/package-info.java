/**
 * The replicated record of jobs, results and checkpoints.
 *
 * <p>A write goes from {@code BatchingLead} through {@code raft.Replica} and Ratis's log into {@code disk.Table}. A
 * call from another node goes through {@code Reception} to that replica. {@code Keeper} starts a replica on the copy
 * that {@code Custody} holds, and {@code Surveyor} admits it. {@code CatalogAdmin} runs in the operator's command.
 */
package org.reachline.catalog;
