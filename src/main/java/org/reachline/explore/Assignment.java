package org.reachline.explore;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;

/**
 * One attempt at exploring a task.
 *
 * @param run names the exploration over all its attempts; letters, digits and hyphens
 * @param attempt is greater than that of every earlier attempt at the run
 * @param task the task's canonical bytes
 * @param members the nodes that explore, the coordinator first
 * @param spares other nodes that may hold copies of checkpoints when all members share a machine
 * @param maySpill is asked when the memory is full whether states go to disk; that is slow, so only if no more can be had
 */
public record Assignment(
        String run,
        long attempt,
        byte[] task,
        CheckOptions options,
        List<Member> members,
        List<Peer> spares,
        BooleanSupplier maySpill,
        PastFaults faults) {
    public Assignment(
            String run,
            long attempt,
            byte[] task,
            CheckOptions options,
            List<Member> members,
            List<Peer> spares,
            BooleanSupplier maySpill) {
        this(run, attempt, task, options, members, spares, maySpill, PastFaults.NONE);
    }

    /** A node, and how many of its threads explore. */
    public record Member(Peer peer, int threads) {}
}
