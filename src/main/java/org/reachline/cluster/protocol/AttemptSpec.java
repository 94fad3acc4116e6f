package org.reachline.cluster.protocol;

import java.util.List;
import java.util.Map;
import org.reachline.check.RunRole;
import org.reachline.explore.Assignment;
import org.reachline.platform.transport.Peer;

/**
 * One attempt at a task.
 *
 * @param job the job that the attempt is charged to
 * @param number is unique, and greater than that of every earlier attempt
 * @param members the nodes that explore, the coordinator first
 * @param spares other nodes, for copies of checkpoints
 * @param afterFailure whether an earlier attempt failed, as opposed to being suspended
 * @param maySpill whether its states may go to disk, since no group has enough memory
 * @param lastTry whether the task fails if this attempt lacks disk
 * @param absentMillis by name, for how long the nodes that may hold its checkpoints have been missing
 */
public record AttemptSpec(
        String job,
        TaskSpec task,
        long number,
        List<Assignment.Member> members,
        List<Peer> spares,
        RunRole role,
        boolean afterFailure,
        boolean maySpill,
        boolean lastTry,
        Map<String, Long> absentMillis) {
    public AttemptSpec(
            String job,
            TaskSpec task,
            long number,
            List<Assignment.Member> members,
            List<Peer> spares,
            RunRole role,
            boolean afterFailure,
            boolean maySpill) {
        this(job, task, number, members, spares, role, afterFailure, maySpill, false, Map.of());
    }

    /** Returns the name under which a task's run in some lane is dropped. A search goes by that of its task, as its files do. */
    public static String runName(TaskSpec task, int lane) {
        return lane == 0 ? task.run() : task.run() + "-" + lane;
    }

    public String runName() {
        return runName(task, role.lane());
    }

    public AttemptSpec withMembers(List<Assignment.Member> group) {
        return new AttemptSpec(job, task, number, group, spares, role, afterFailure, maySpill, lastTry, absentMillis);
    }
}
