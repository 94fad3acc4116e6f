/**
 * Leads an attempt through its phases: layouts, consistent cuts, checkpoints, termination and counterexamples.
 *
 * <p>A search starts on one worker, and takes more as its frontier widens. They prepare in the background, so growing
 * restarts nothing. {@code TeamPolicy} and {@code Balancer} say how many there are, and who owns what. At each cut that
 * {@code Poller} finds, {@code SearchController} does one of three things:
 *
 * <ul>
 *   <li>If nothing is pending, the workers count, and {@code AfterCount} takes over.
 *   <li>If {@code CheckpointSpacing} says so, each writes its visited and pending states. The search goes on while the
 *       files are synced and copied to another machine.
 *   <li>If the group has changed or is unevenly busy, shards move. The counts before and after must be equal.
 * </ul>
 *
 * <p>Any worker can read any file of a checkpoint, and passes on what it does not own. So a run resumes on whichever
 * nodes it is given. A lost file sends it back to the newest checkpoint that does not need it, or to the start.
 *
 * <p>After a fault the coordinator first musters the workers that have kept their tables. {@code SurvivingOwners} says which of those fit
 * together, {@code RepairChoice} whether the checkpoint helps them, and {@code SearchRepair} makes the lost shards again.
 * Every load goes on from where a fault has left it ({@code CheckpointLoad}).
 *
 * <p>Scouts, trials and whatever is read from the store only save time, and run as {@code OptionalWork}. A search that
 * runs out of memory beside a scout, or while its other nodes have much room, first goes back to its checkpoint with
 * that room ({@code Crowding}). All further remedies are the scheduler's.
 */
package org.reachline.explore.coordinator;
