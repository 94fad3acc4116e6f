package org.reachline.cluster.worker;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.reachline.check.Answer;
import org.reachline.check.VerdictLog;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.NodeSpeed;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.explore.Assignment;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;

/** Does a worker's real work, on threads of its own. No method blocks. */
public interface Engine extends TaskEngine {
    /** Starts to split a job into tasks and to join their answers. The time in its result includes its age so far, and its time limit what is spent. */
    Driver drive(JobSpec job, Duration age, Duration spent, TaskRequests requests);

    /** Names the nodes that hold the store, and those that are spared that. */
    void useNodes(List<Peer> store, List<Peer> spared);

    /** Names a node that may have stopped, before any leader has given it up. */
    default void doubt(Peer node) {}

    /** Returns what {@link org.reachline.cluster.protocol.Vitals} calls so. */
    long freeDiskBytes();

    NodeSpeed speed();

    /** Sets what is called, on any thread, once the speed takes a pause of the process into account. */
    default void afterPause(Runnable listener) {}

    /** Tells whether this node has a part in any search, whoever coordinates it. Any thread may ask. */
    boolean explores();

    /** Notes that this node is to be stopped, so that others take over its copies of checkpoints and its part of the store. */
    default void beginToLeave() {}

    /** Tells whether it is leaving with files that other nodes may yet want to read. Any thread may ask. */
    default boolean holdsWantedFiles() {
        return false;
    }

    /** A job being driven. Its ending fails if this node could not drive it, and another perhaps can. */
    record Driver(CompletableFuture<JobEnding> ending, Runnable cancel) {}

    /** An attempt being coordinated. Its ending never fails. */
    interface Coordinator {
        CompletableFuture<TaskEnding> ending();

        Progress progress();

        default List<Sighting> sightings() {
            return List.of();
        }

        /** See {@link org.reachline.check.TaskRun#interim}. It is the very same until there is a fuller one. */
        default Optional<Answer> interim() {
            return Optional.empty();
        }

        /** See {@link LeaderOrder.Settled}. */
        default void takeVerdicts(Packed interim) {}

        void resize(List<Assignment.Member> members);

        /** See {@link org.reachline.explore.Exploration#lose}. */
        void lose(Peer leaver);

        default void allowSpilling(boolean allowed) {}

        /** See {@link LeaderOrder.CheckpointEvery}. */
        default void checkpointEvery(long millis) {}

        void suspend();

        /** See {@link LeaderOrder.YieldTurn}. */
        default void yieldTurn() {
            suspend();
        }

        void cancel();
    }

    /**
     * How a driver has its tasks answered. Thread-safe. A run is asked for again only after it was withdrawn or
     * answered.
     */
    interface TaskRequests {
        CompletableFuture<LeaderOrder.Reply> ask(TaskSpec task, boolean needed);

        /** Returns what a run that is asked for is known to have met. */
        default List<Sighting> sightings(String run) {
            return List.of();
        }

        /** Returns the answer so far of a run that is asked for. */
        default Optional<Answer> interim(String run) {
            return Optional.empty();
        }

        /** See {@link org.reachline.cluster.protocol.ClusterEnvironment#isLocal}. */
        default boolean isLocal() {
            return false;
        }

        /** See {@link org.reachline.check.TaskRunner#leaderlessMillis}. */
        default long leaderlessMillis() {
            return 0;
        }

        /** Returns what the leader has last said of the job's cost. It says so before each reply. */
        default JobCost cost() {
            return JobCost.startedAt(0);
        }

        /** Returns the log whose verdicts the job's progress shows. */
        default VerdictLog verdictLog() {
            return VerdictLog.NONE;
        }

        /** See {@link org.reachline.cluster.protocol.Report.Weighed}. */
        default void weigh(long modelBytes, long roomBytes) {}

        void confirm(String run);

        void withdraw(String run);
    }
}
