package org.reachline.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.reachline.cluster.JobCost;
import org.reachline.explore.Assignment;
import org.reachline.platform.transport.Peer;

/** What the leader tells a worker. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface LeaderOrder extends SessionMessage {
    /** What concerns a task, or a job that the worker already drives. */
    sealed interface OnWork extends LeaderOrder {}

    /** Names the catalog's members, the nodes that hold the store, and those in session that are spared that. Every node gets the names of all, so they are packed, once. */
    record Directory(List<Peer> catalog, Packed store, List<Peer> spared) implements LeaderOrder {
        public static Directory of(List<Peer> catalog, List<Peer> store, List<Peer> spared) {
            return new Directory(catalog, Packed.ofValue(store), spared);
        }

        public List<Peer> unpackStore() {
            return List.of(store.unpack(Peer[].class));
        }
    }

    /**
     * Split this job into tasks, ask for their answers, and report its result. Its age counts from its submission, and earlier drivers have spent a part of its time limit.
     *
     * @param shown the rulings that those have {@link Report.VerdictsKnown reported}
     */
    record Drive(DriverId driver, JobSpec job, long ageMillis, long spentMillis, List<Packed> shown)
            implements LeaderOrder {
        @Override
        public int cargoBytes() {
            return job.size() + Packed.sizeOf(shown);
        }
    }

    /** The last word on a task that a job asked for. It is {@code shared} if another job's work gave it. */
    record Reply(String job, String run, TaskEnding ending, boolean shared) implements OnWork {
        @Override
        public int cargoBytes() {
            return ending.size();
        }
    }

    /** What a task that a job waits for has met and counted so far. It adds to what was said before, unless that is {@code retracted}. */
    record Sighted(String job, String run, Sightings sightings, boolean retracted) implements OnWork {
        @Override
        public int cargoBytes() {
            return sightings.size();
        }
    }

    /** What a job has cost so far. Its driver puts that into the result, and tells it to the next leader. */
    record Charged(String job, JobCost cost) implements OnWork {}

    /** Stop this driver, and forget it. */
    record DropJob(DriverId driver) implements OnWork {}

    /** Report this driver as failed unless it is still there. */
    record RollCall(DriverId driver) implements OnWork {}

    /** Coordinate an attempt, from the newest of these checkpoints that is whole. */
    record Start(AttemptSpec attempt, List<byte[]> checkpoints) implements OnWork {
        @Override
        public int cargoBytes() {
            return attempt.task().task().size();
        }
    }

    /** Replace the lost copies of a waiting run's checkpoint. The number is one of the attempts', and is dropped as theirs are, or with the session. */
    record Keep(String run, long number, List<Peer> spares, List<byte[]> checkpoints) implements OnWork {}

    /** Move an attempt to this group, in place. Its first member stays. */
    record Resize(long attempt, List<Assignment.Member> members) implements OnWork {}

    /** A node that was taken from an attempt is lost. Only its coordinator knows whether that had handed everything over. */
    record LeaverLost(long attempt, Peer node) implements OnWork {}

    /** Changes {@link AttemptSpec#maySpill} for an attempt that is under way. */
    record AllowSpilling(long attempt, boolean allowed) implements OnWork {}

    /** Another attempt at the same task has this answer so far, so this one need not judge the claims that are settled in it. */
    record Settled(long attempt, Packed interim) implements OnWork {
        @Override
        public int cargoBytes() {
            return interim.size();
        }
    }

    /** Changes the time between checkpoints that the options of an attempt ask for. */
    record CheckpointEvery(long attempt, long millis) implements OnWork {}

    /** End an attempt at a checkpoint. */
    record Suspend(long attempt) implements OnWork {}

    /** End an attempt so that other work has its cores. A proof or a composition is parked on its node if there is room, and the next attempt there goes on with it. */
    record YieldTurn(long attempt) implements OnWork {}

    /** An attempt's checkpoint of this index is durable. */
    record Committed(long attempt, int index) implements OnWork {}

    /** End this node's part in an attempt at once, and forget it. */
    record DropAttempt(String run, long attempt) implements OnWork {}

    /** Does the same after a fault, but keeps the attempt's tables for a short while, so that the next can go on with them. */
    record InterruptAttempt(String run, long attempt) implements OnWork {}

    /** Delete the files of these runs. */
    record Discard(List<String> runs) implements OnWork {}
}
