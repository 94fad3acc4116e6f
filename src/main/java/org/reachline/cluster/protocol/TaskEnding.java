package org.reachline.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.reachline.task.NoVerdictException;

/** How an attempt at a task ended. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface TaskEnding {
    default int size() {
        return 0;
    }

    /** Exploring this many states gave this {@link Answer}. */
    record Answered(long states, Packed answer) implements TaskEnding {
        @Override
        public int size() {
            return answer.size();
        }
    }

    /** The task has no answer on these nodes. */
    record NoVerdict(NoVerdictException.Reason reason, String message) implements TaskEnding {}

    /** Another attempt may succeed. */
    record Interrupted(String message) implements TaskEnding {}

    /** An error that should not happen did. */
    record Crashed(String message) implements TaskEnding {}
}
