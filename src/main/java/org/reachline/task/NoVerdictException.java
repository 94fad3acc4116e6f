package org.reachline.task;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A task cannot be answered. The message is for the user, and what was found until then still holds. */
public final class NoVerdictException extends RuntimeException {
    /** Why not. Only a lack of memory or disk can be cured by other or more nodes. */
    public enum Reason {
        UNBOUNDED,
        TOKEN_OVERFLOW,
        STATE_LIMIT,
        OUT_OF_MEMORY,
        DISK_FULL,
        OVER_BUDGET,
        CANCELLED,
        /** The search for standstills has too many switches and anytime steps to follow. The states may still be counted. */
        TOO_MANY_PATHS
    }

    private final Reason reason;
    private final transient List<Witness> witnesses;

    public NoVerdictException(Reason reason, String message) {
        this(reason, message, List.of());
    }

    public NoVerdictException(Reason reason, String message, List<Witness> witnesses) {
        super(message);
        this.reason = reason;
        this.witnesses = Witness.withinLimit(witnesses);
    }

    /** Returns the answer of a search, or nothing if it has spent its budget. */
    public static <T> Optional<T> unlessOverBudget(Supplier<T> search) {
        try {
            return Optional.of(search.get());
        } catch (NoVerdictException failure) {
            if (failure.reason != Reason.OVER_BUDGET && failure.reason != Reason.TOO_MANY_PATHS) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    /** Returns the witnesses of the goals that were met before the task was given up, one for each. */
    public List<Witness> witnesses() {
        return witnesses;
    }

    /** Returns the same failure with further witnesses. Of two for one goal, the first is kept. */
    public NoVerdictException withWitnesses(List<Witness> further) {
        Map<Goal, Witness> byGoal = new LinkedHashMap<>();
        Stream.concat(witnesses.stream(), further.stream())
                .forEach(witness -> byGoal.putIfAbsent(witness.goal(), witness));
        return new NoVerdictException(reason, String.valueOf(getMessage()), List.copyOf(byGoal.values()));
    }

    public Reason reason() {
        return reason;
    }
}
