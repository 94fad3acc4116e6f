package org.reachline.cluster.protocol;

import java.util.List;
import org.reachline.explore.Assignment;
import org.reachline.transport.Peer;

/**
 * One attempt at a task.
 *
 * @param job the job that the attempt is charged to
 * @param number is unique, and greater than that of every earlier attempt
 * @param members the nodes that explore, the coordinator first
 * @param spares other nodes, for copies of checkpoints
 * @param afterFailure whether an earlier attempt failed, as opposed to being moved to another group
 */
public record AttemptSpec(
        String job,
        TaskSpec task,
        long number,
        List<Assignment.Member> members,
        List<Peer> spares,
        boolean afterFailure) {}
