package org.reachline.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.JobCost;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.transport.Peer;

/**
 * What a worker tells the leader. It opens each session with a {@link Hello}, and then repeats all that it has said of
 * the jobs and attempts that it still holds.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Report extends SessionMessage {
    /** What counts only from the job's present driver. */
    sealed interface OfJob extends Report {
        DriverId driver();
    }

    /** What an attempt's coordinator says. */
    sealed interface OfAttempt extends Report {}

    /**
     * Who the worker is, and what it offers. The retention is 0 if it was given none.
     *
     * @param isChild whether it has a process of its own, whose end leaves its node's part of the catalog running
     */
    record Hello(Peer peer, int threads, long memoryBytes, String release, long retentionMillis, boolean isChild)
            implements Report {
        public Hello(Peer peer, int threads, long memoryBytes, String release, long retentionMillis) {
            this(peer, threads, memoryBytes, release, retentionMillis, false);
        }
    }

    /** This is its process's first session, so it holds nothing that an earlier leader gave its node. */
    record StartedAnew() implements Report {}

    /** The operator has drained it, so it is to have no work until its process ends. */
    record Draining() implements Report {}

    /** It was given this job in an earlier session, with so many parts of the rulings that other drivers had shown. */
    record Driving(DriverId driver, int inheritedParts) implements Report {}

    /** The models that a job has read so far take about so much of the heap, in which the node has so much room for models. */
    record Weighed(DriverId driver, long modelBytes, long roomBytes) implements OfJob {}

    /** A job may need this task's answer. */
    record Ask(DriverId driver, TaskSpec task) implements OfJob {
        @Override
        public int cargoBytes() {
            return task.task().size();
        }
    }

    /** An earlier leader has told a job this of a task that it still asks for. */
    record Recall(DriverId driver, String run, Sightings sightings) implements OfJob {
        @Override
        public int cargoBytes() {
            return sightings.size();
        }
    }

    /** An earlier leader has said that a job had cost this. */
    record RecallCost(DriverId driver, JobCost cost) implements OfJob {}

    /** A job cannot end without this answer. */
    record Confirm(DriverId driver, String run) implements OfJob {}

    /** A job no longer needs this answer. */
    record Withdraw(DriverId driver, String run) implements OfJob {}

    /**
     * A job that is under way knows more of its verdicts.
     *
     * @param rulings what they rest on, in parts, of which this driver has reported {@code firstPart} before
     */
    record VerdictsKnown(DriverId driver, VerdictsSoFar verdicts, int firstPart, List<Packed> rulings)
            implements OfJob {
        @Override
        public int cargoBytes() {
            return Packed.sizeOf(rulings);
        }
    }

    /** A job has its result. */
    record JobEnded(DriverId driver, JobEnding ending) implements OfJob {
        @Override
        public int cargoBytes() {
            return ending.size();
        }
    }

    /**
     * It could not drive a job, which may not be that job's doing.
     *
     * @param soFar the job's ending if it is not tried again, where that is more than a failure
     */
    record DriverFailed(
            DriverId driver, String cause, @Nullable JobEnding soFar) implements OfJob {
        @Override
        public int cargoBytes() {
            return soFar == null ? 0 : soFar.size();
        }
    }

    /** It was given this attempt in an earlier session. */
    record Running(AttemptSpec attempt) implements OfAttempt {
        @Override
        public int cargoBytes() {
            return attempt.task().task().size();
        }
    }

    /** Make this checkpoint entry durable. An attempt counts its checkpoints from 0. */
    record Commit(String run, long attempt, int index, byte[] entry) implements OfAttempt {}

    /** An attempt has met further goals, or has a fuller answer so far. */
    record Sighted(String run, long attempt, Sightings sightings) implements OfAttempt {
        @Override
        public int cargoBytes() {
            return sightings.size();
        }
    }

    /** An attempt is over. */
    record AttemptEnded(String run, long attempt, TaskEnding ending) implements OfAttempt {
        @Override
        public int cargoBytes() {
            return ending.size();
        }
    }

    /** It has files of these runs. */
    record Holding(List<String> runs) implements Report {}
}
