package org.reachline.model.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.math.LongMath;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far a run has come, and what it could use.
 *
 * @param states counts each zone as one, so it measures the work done
 * @param zones how many of the states are zones
 * @param frontier how many of the stored states are not yet expanded
 * @param cpuMillis the processor time of useful work so far, over all attempts and members
 * @param usefulCores how many cores it could use now; 1 while it composes or traces, or on a narrow graph
 * @param memoryBytes what all members hold together
 * @param time how the owners of its states have spent the present attempt
 * @param judging null unless it is at one of its claims, by either method
 * @param verdicts null unless it is the progress of a whole job, and proofs or walks have begun
 */
public record Progress(
        long states,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long zones,
        long frontier,
        Phase phase,
        long cpuMillis,
        int usefulCores,
        long memoryBytes,
        OwnerTime time,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ClaimAtHand judging,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable VerdictsSoFar verdicts) {
    /** A group grows once its fullest member is this full, which leaves time for the move. */
    public static final double MEMORY_FILL = 0.7;

    public static final Progress NONE = new Progress(0, 0, Phase.PREPARING, 0, 1, 0);

    /** A search with less to expand is a chain. */
    public static final int CHAIN_FRONTIER = 16;

    /** One with fewer states may have widened since it was last looked at. */
    private static final long CHAIN_STATES = 10_000;

    public Progress {
        // A cluster of an earlier release does not report it.
        time = Objects.requireNonNullElse(time, OwnerTime.NONE);
    }

    public Progress(long states, long frontier, Phase phase, long cpuMillis, int usefulCores, long memoryBytes) {
        this(states, frontier, phase, cpuMillis, usefulCores, memoryBytes, OwnerTime.NONE);
    }

    public Progress(
            long states,
            long frontier,
            Phase phase,
            long cpuMillis,
            int usefulCores,
            long memoryBytes,
            OwnerTime time) {
        this(states, frontier, phase, cpuMillis, usefulCores, memoryBytes, time, null);
    }

    public Progress(
            long states,
            long frontier,
            Phase phase,
            long cpuMillis,
            int usefulCores,
            long memoryBytes,
            OwnerTime time,
            @Nullable ClaimAtHand judging) {
        this(states, 0, frontier, phase, cpuMillis, usefulCores, memoryBytes, time, judging, null);
    }

    /** What a run is doing. */
    public enum Phase {
        PREPARING,
        /** It seeks verdicts by walks and proofs, and counts no states. */
        DECIDING,

        /** Its states are those known to exist, and until they are counted also those passed while waiting. Its frontier is 0 once it has all. */
        COMPOSING,

        RESTORING,
        SEARCHING,
        COUNTING,
        /** The states are counted, and their owners search backwards: for properties, time locks or hard traces. */
        JUDGING,
        TRACING;

        /** Whether work in this phase can stand still without its cores, and go on later. */
        public boolean mayBeParked() {
            return this == DECIDING || this == COMPOSING;
        }

        @JsonValue
        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Returns the progress of a search of which only the states are known. */
    public static Progress ofStates(long states, long frontier) {
        return new Progress(states, frontier, states > 0 ? Phase.SEARCHING : Phase.PREPARING, 0, 1, 0);
    }

    public boolean showsChain() {
        return states > CHAIN_STATES && frontier < CHAIN_FRONTIER;
    }

    public Progress withMemoryBytes(long bytes) {
        return new Progress(states, zones, frontier, phase, cpuMillis, usefulCores, bytes, time, judging, null);
    }

    public Progress withUsefulCores(int cores) {
        return new Progress(states, zones, frontier, phase, cpuMillis, cores, memoryBytes, time, judging, null);
    }

    public Progress withZones(long count) {
        return new Progress(
                states, count, frontier, phase, cpuMillis, usefulCores, memoryBytes, time, judging, verdicts);
    }

    public Progress withoutStates() {
        return new Progress(0, 0, phase, cpuMillis, usefulCores, memoryBytes, time, judging);
    }

    public Progress plusCpuMillis(long millis) {
        return new Progress(
                states, zones, frontier, phase, cpuMillis + millis, usefulCores, memoryBytes, time, judging, null);
    }

    public Progress withJudging(@Nullable ClaimAtHand claim) {
        return new Progress(states, zones, frontier, phase, cpuMillis, usefulCores, memoryBytes, time, claim, null);
    }

    public Progress withVerdicts(@Nullable VerdictsSoFar known) {
        return new Progress(states, zones, frontier, phase, cpuMillis, usefulCores, memoryBytes, time, judging, known);
    }

    /** Takes the names of the task's claims, in the task's order. */
    public Progress withClaimNames(List<String> names) {
        return judging == null ? this : withJudging(judging.named(names));
    }

    /** Returns what it is doing, in a few words for the user. */
    public String activity() {
        return judging == null
                ? phase.word()
                : "judging %s (%d of %d)"
                        .formatted(
                                Objects.requireNonNullElse(judging.property(), "a property"),
                                judging.number(),
                                judging.total());
    }

    /** Returns the progress of two runs together, in the phase of the one that has taken more processor time, or else of the first. */
    public Progress plus(Progress other) {
        return new Progress(
                LongMath.saturatedAdd(states, other.states),
                zones + other.zones,
                LongMath.saturatedAdd(frontier, other.frontier),
                other.cpuMillis > cpuMillis ? other.phase : phase,
                cpuMillis + other.cpuMillis,
                Math.max(usefulCores, other.usefulCores),
                memoryBytes + other.memoryBytes,
                time.plus(other.time),
                judging == null || (other.judging != null && other.cpuMillis > cpuMillis) ? other.judging : judging,
                null);
    }
}
