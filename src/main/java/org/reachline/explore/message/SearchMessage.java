package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.shard.Sighting;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.NoVerdictException;

/** All that the parties of an attempt send each other. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface SearchMessage {
    /** An order for the receiver, which also passes it on to those {@code below} it, and answers for them all. */
    record Wave(int number, SearchParty sender, List<SearchParty> below, WaveOrder order) implements SearchMessage {}

    /** The answer to a wave. */
    record Report(int wave, WaveReport status) implements SearchMessage {}

    /**
     * Batches that share their next hop. With {@code stageEnd}, they are the last that take it in their round.
     *
     * @param round counts from 1 in each epoch, and is 0 for batches that are sent outside any round
     */
    record Bundle(
            int epoch,
            int round,
            List<Batch> batches,
            @Nullable StageEnd stageEnd) implements SearchMessage {}

    /**
     * Ends the attempt.
     *
     * @param reason why the task has no verdict, if that is the cause
     * @param defect whether the cause is a fault in the program; if it is neither, another attempt may well succeed
     * @param sightings those that the sender has not yet reported
     */
    record Failure(
            NoVerdictException.@Nullable Reason reason,
            boolean defect,
            boolean ofFile,
            String message,
            int sender,
            List<Sighting> sightings)
            implements SearchMessage {
        public static Failure interrupted(String message) {
            return new Failure(null, false, false, message, SearchParty.COORDINATOR, List.of());
        }

        public static Failure noVerdict(NoVerdictException.Reason reason, String message) {
            return new Failure(reason, false, false, message, SearchParty.COORDINATOR, List.of());
        }

        public static Failure of(Throwable cause) {
            return switch (cause) {
                case NoVerdictException known -> noVerdict(known.reason(), String.valueOf(known.getMessage()));
                case OutOfMemoryError full ->
                    noVerdict(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory: " + full.getMessage());
                case StackOverflowError deep -> {
                    // Another method may well answer, so it counts as a limit.
                    Defects.note("a search", deep);
                    yield noVerdict(
                            NoVerdictException.Reason.OVER_BUDGET, "internal error: a search has overflowed its stack");
                }
                case ArithmeticException overflow
                when String.valueOf(overflow.getMessage()).contains("long overflow") ->
                    noVerdict(NoVerdictException.Reason.STATE_LIMIT, "more states or edges than a search can count");
                case InterruptedAttemptException known ->
                    new Failure(
                            null,
                            false,
                            known.ofFile(),
                            String.valueOf(known.getMessage()),
                            SearchParty.COORDINATOR,
                            List.of());
                default ->
                    new Failure(null, true, false, "internal error: " + cause, SearchParty.COORDINATOR, List.of());
            };
        }

        public Failure from(int worker, List<Sighting> unreported) {
            return new Failure(reason, defect, ofFile, message, worker, unreported);
        }

        public RuntimeException toException() {
            if (reason != null) {
                return new NoVerdictException(reason, message);
            }
            return defect ? new IllegalStateException(message) : new InterruptedAttemptException(message, ofFile);
        }
    }

    /** Tells a party that the sender is still there, and has long been waiting for it. */
    record Probe(SearchParty sender) implements SearchMessage {}

    /**
     * A node's answer to a probe, if its party has been at one piece of work since the probe before.
     *
     * @param computing whether its thread has used the processor meanwhile, as one that hangs does not
     */
    record Busy(boolean computing) implements SearchMessage {}

    /** Tells a party on this node to end at once. */
    record Stop() implements SearchMessage {}

    /** Tells a worker on this node to end after the work at hand, and to leave its tables for the next attempt. */
    record Park() implements SearchMessage {}
}
