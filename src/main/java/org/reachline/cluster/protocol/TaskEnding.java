package org.reachline.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Answer;
import org.reachline.check.plan.Forecast;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;

/** How an attempt at a task, or a request for one, ended. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface TaskEnding {
    default int size() {
        return 0;
    }

    /**
     * Exploring this many states gave this {@link Answer}.
     *
     * @param askedForGraph whether the attempt had to keep its graph and saw no fault of the store, so that it did if there was room
     * @param leavesPaths whether the other method may find paths that the answer lacks
     * @param took what similar tasks may be expected to take, or null if the attempt did only a part of the work
     */
    record Answered(
            long states,
            Packed answer,
            boolean askedForGraph,
            boolean leavesPaths,
            @Nullable Forecast took) implements TaskEnding {
        public Answered(long states, Packed answer) {
            this(states, answer, false, false, null);
        }

        public Answered withTook(Forecast other) {
            return new Answered(states, answer, askedForGraph, leavesPaths, other);
        }

        @Override
        public int size() {
            return answer.size();
        }
    }

    /** The task has no answer on these nodes, but an array of {@link Witness} was found. */
    record NoVerdict(NoVerdictException.Reason reason, String message, Packed witnesses) implements TaskEnding {
        public NoVerdict(NoVerdictException.Reason reason, String message) {
            this(reason, message, Packed.ofValue(List.of()));
        }

        public static NoVerdict of(NoVerdictException failure, Function<Object, Packed> packer) {
            Packed witnesses =
                    packer.apply(FailureWithWitnesses.witnessesOf(failure).toArray(Witness[]::new));
            return new NoVerdict(failure.reason(), String.valueOf(failure.getMessage()), witnesses);
        }

        public NoVerdictException toException() {
            return new FailureWithWitnesses(reason, message, List.of(witnesses.unpack(Witness[].class)));
        }

        @Override
        public int size() {
            return witnesses.size();
        }
    }

    /** No run was made for a patient request, since this task is under way and answers some of its questions. */
    record Overlapped(Packed task) implements TaskEnding {
        @Override
        public int size() {
            return task.size();
        }
    }

    /** Another attempt may succeed. The cause is a file that the task needs, or else a node or link. */
    record Interrupted(String message, boolean ofFile) implements TaskEnding {
        public Interrupted(String message) {
            this(message, false);
        }
    }

    /** An error that should not happen did. */
    record Crashed(String message) implements TaskEnding {}
}
