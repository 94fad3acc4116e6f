package org.reachline.check;

import java.util.List;
import org.reachline.model.task.FailureWithWitnesses;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Completions;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.failure.NoVerdictException;

/** The ways in which a run fails. */
public final class Failures {
    private Failures() {}

    public static NoVerdictException cancelled() {
        return new NoVerdictException(NoVerdictException.Reason.CANCELLED, "cancelled");
    }

    /** Returns what was really thrown. A full heap counts as a lack of memory like any other. */
    public static Throwable cause(Throwable failure) {
        Throwable cause = Completions.unwrap(failure);
        return cause instanceof OutOfMemoryError
                ? new NoVerdictException(
                        NoVerdictException.Reason.OUT_OF_MEMORY, "out of memory: " + cause.getMessage())
                : cause;
    }

    public static boolean isOutOfMemory(Throwable failure) {
        return hasReason(failure, NoVerdictException.Reason.OUT_OF_MEMORY);
    }

    /** Whether the Java heap was full, which all jobs on a node share without any account. */
    public static boolean isFullHeap(String cause) {
        return cause.contains("Java heap space") || cause.contains("GC overhead limit exceeded");
    }

    /** Whether a run has only lacked room, or met a limit on its work. That says nothing against the model, the program or this process. */
    public static boolean isLimit(Throwable failure) {
        return Completions.unwrap(failure) instanceof NoVerdictException none
                && switch (none.reason()) {
                    case STATE_LIMIT, OUT_OF_MEMORY, DISK_FULL, OVER_BUDGET, TOO_MANY_PATHS -> true;
                    case UNBOUNDED, TOKEN_OVERFLOW, CANCELLED -> false;
                };
    }

    public static boolean isCancellation(Throwable failure) {
        return hasReason(failure, NoVerdictException.Reason.CANCELLED);
    }

    public static boolean hasReason(Throwable failure, NoVerdictException.Reason reason) {
        return cause(failure) instanceof NoVerdictException noVerdict && noVerdict.reason() == reason;
    }

    /** Returns what was found before the failure. */
    public static List<Witness> witnesses(Throwable failure) {
        return cause(failure) instanceof NoVerdictException noVerdict
                ? FailureWithWitnesses.witnessesOf(noVerdict)
                : List.of();
    }

    /** Returns a message for the user. */
    public static String describe(Throwable failure) {
        Throwable cause = cause(failure);
        if (cause instanceof NoVerdictException) {
            return String.valueOf(cause.getMessage());
        }
        Defects.note("a check", cause);
        return "internal error: " + cause;
    }
}
