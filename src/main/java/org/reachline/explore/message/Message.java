package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.graph.Tally;
import org.reachline.task.Goal;
import org.reachline.task.NoVerdictException;

/** Bundles travel over the grid; everything else follows the tree. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Message {
    /** Goes down the tree of the first {@code span} workers. Each answers with one report for its subtree. */
    record Wave(int span, Order order) implements Message {}

    /** A subtree's answer to the wave under way. The tallies are empty before the first layout. */
    record Report(Counts counts, List<Tally> tallies, List<Note> notes) implements Message {
        public Report plus(Report other) {
            return new Report(
                    counts.plus(other.counts),
                    sum(tallies, other.tallies),
                    Stream.concat(notes.stream(), other.notes.stream()).toList());
        }

        /** Adds two lists of tallies, of which either may be empty. */
        public static List<Tally> sum(List<Tally> left, List<Tally> right) {
            if (left.isEmpty() || right.isEmpty()) {
                return left.isEmpty() ? right : left;
            }
            return IntStream.range(0, left.size())
                    .mapToObj(index -> left.get(index).plus(right.get(index)))
                    .toList();
        }

        public <T extends Note> List<T> notesOf(Class<T> kind) {
            return notes.stream().filter(kind::isInstance).map(kind::cast).toList();
        }
    }

    /** Batches that share their next hop. */
    record Bundle(int epoch, List<Batch> batches) implements Message {}

    /**
     * Asks the keeper of a segment to walk back from the state in {@code from} that has {@code successor} as a
     * successor, or from the first state there if that is empty.
     */
    record Walk(int epoch, int keeper, Goal goal, Slice from, long[] successor) implements Message {}

    /** The states that a walk met, last to first, and where the parent of the earliest one lies. */
    record Walked(int epoch, Goal goal, List<long[]> states, Slice next) implements Message {}

    /** Ends the attempt. Without a reason, another attempt may succeed. */
    record Failure(NoVerdictException.@Nullable Reason reason, String message) implements Message {
        public static Failure of(Throwable cause) {
            return switch (cause) {
                case NoVerdictException known -> new Failure(known.reason(), String.valueOf(known.getMessage()));
                case OutOfMemoryError full ->
                    new Failure(NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory: " + full.getMessage());
                case InterruptedAttemptException known -> new Failure(null, String.valueOf(known.getMessage()));
                default -> new Failure(null, "internal error: " + cause);
            };
        }

        public RuntimeException toException() {
            return reason == null ? new InterruptedAttemptException(message) : new NoVerdictException(reason, message);
        }
    }

    /** Tells a subtree to leave. */
    record Stop() implements Message {}
}
