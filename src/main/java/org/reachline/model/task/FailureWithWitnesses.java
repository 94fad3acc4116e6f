package org.reachline.model.task;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.reachline.platform.failure.NoVerdictException;

/** A task cannot be answered, but the witnesses that were found until then still hold. */
public final class FailureWithWitnesses extends NoVerdictException {
    private final transient List<Witness> witnesses;

    public FailureWithWitnesses(Reason reason, String message, List<Witness> witnesses) {
        super(reason, message);
        this.witnesses = Witness.withinLimit(witnesses);
    }

    /** Returns the witnesses of the goals that were met before the task was given up, one for each. */
    public static List<Witness> witnessesOf(NoVerdictException failure) {
        return failure instanceof FailureWithWitnesses found ? found.witnesses : List.of();
    }

    /** Returns the same failure with further witnesses. Of two for one goal, the first is kept. */
    public static FailureWithWitnesses of(NoVerdictException failure, List<Witness> further) {
        Map<Goal, Witness> byGoal = new LinkedHashMap<>();
        Stream.concat(witnessesOf(failure).stream(), further.stream())
                .forEach(witness -> byGoal.putIfAbsent(witness.goal(), witness));
        return new FailureWithWitnesses(
                failure.reason(), String.valueOf(failure.getMessage()), List.copyOf(byGoal.values()));
    }
}
