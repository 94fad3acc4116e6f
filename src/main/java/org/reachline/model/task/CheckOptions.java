package org.reachline.model.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import org.reachline.platform.failure.NoVerdictException;

/**
 * What a user may choose for one check.
 *
 * @param reuse false for {@code --no-reuse}
 * @param spread the exact number of nodes to explore on, or 0 to let the scheduler choose
 * @param timeLimitMillis how long the check may take once it has begun, or 0 for no limit
 * @param keepGraph whether each task's graph is stored before its answer is given, whatever that costs
 * @param passedOver the goals of one task that may be no findings, so that {@code failFast} does not stop at them
 * @param verdictsOnly whether the check ends once everything is decided, unless it is to keep its graph
 */
public record CheckOptions(
        boolean reuse,
        Method method,
        int spread,
        long maxStates,
        boolean failFast,
        long checkpointMillis,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long timeLimitMillis,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean keepGraph,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Goal> passedOver,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean verdictsOnly) {
    public static final CheckOptions DEFAULT = new CheckOptions(true, Method.AUTO, 0, 100_000_000_000L, false, 5_000);

    public CheckOptions(
            boolean reuse,
            Method method,
            int spread,
            long maxStates,
            boolean failFast,
            long checkpointMillis,
            long timeLimitMillis,
            boolean keepGraph) {
        this(
                reuse,
                method,
                spread,
                maxStates,
                failFast,
                checkpointMillis,
                timeLimitMillis,
                keepGraph,
                List.of(),
                false);
    }

    public CheckOptions(
            boolean reuse, Method method, int spread, long maxStates, boolean failFast, long checkpointMillis) {
        this(reuse, method, spread, maxStates, failFast, checkpointMillis, 0, false);
    }

    public CheckOptions passingOver(List<Goal> goals) {
        return copy(maxStates, failFast, timeLimitMillis, keepGraph, goals, verdictsOnly);
    }

    /** Lists what can change a task's answer or make it end early. Runs that agree in this can stand for each other. */
    public String decisive() {
        return List.of(reuse, method, spread, maxStates, failFast, passedOver).toString();
    }

    /** For the tasks that follow a job's count, whose graphs no query reads. */
    public CheckOptions forFollowUps() {
        return copy(maxStates, false, timeLimitMillis, false, List.of(), verdictsOnly);
    }

    /** For a check that must give all its findings, such as that of an old model that serves for comparison. */
    public CheckOptions withoutFailFast() {
        return copy(maxStates, false, timeLimitMillis, keepGraph, List.of(), verdictsOnly);
    }

    /** For a check by some method whose graph is to be read afterwards. */
    public CheckOptions keepingGraph(Method by) {
        return new CheckOptions(reuse, by, spread, maxStates, false, checkpointMillis, timeLimitMillis, true);
    }

    /** Refuses a configuration's finished count past a limit below the default. A higher one only guards the memory, and zones hold any number of states. */
    public void checkCount(BigInteger states) {
        if (maxStates < DEFAULT.maxStates && states.compareTo(BigInteger.valueOf(maxStates)) > 0) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.STATE_LIMIT,
                    String.format(
                            Locale.ROOT,
                            "a configuration has %,d states, which is more than the limit that --max-states sets",
                            states));
        }
    }

    public CheckOptions withMaxStates(long most) {
        return copy(most, failFast, timeLimitMillis, keepGraph, passedOver, verdictsOnly);
    }

    public CheckOptions withVerdictsOnly(boolean only) {
        return copy(maxStates, failFast, timeLimitMillis, keepGraph, passedOver, only);
    }

    /** Keeps a time limit that is shorter. */
    public CheckOptions within(long millis) {
        long limit = timeLimitMillis > 0 ? Math.min(timeLimitMillis, millis) : millis;
        return copy(maxStates, failFast, limit, keepGraph, passedOver, verdictsOnly);
    }

    private CheckOptions copy(long most, boolean stops, long limit, boolean keeps, List<Goal> goals, boolean only) {
        return new CheckOptions(reuse, method, spread, most, stops, checkpointMillis, limit, keeps, goals, only);
    }

    /** Returns the error of a job that has reached its time limit. */
    public String timeLimitError() {
        return "the time limit of "
                + BigDecimal.valueOf(timeLimitMillis, 3).stripTrailingZeros().toPlainString() + " s has passed";
    }

    /** How a task that has no stored result is answered. */
    public enum Method {
        AUTO,
        COMPOSE,
        EXPLORE,

        /** Explores a timed task as words from the start, where {@link #EXPLORE} turns to those only if they gain. */
        WORDS,
        /** Explores a timed task as unions of zones, where {@link #EXPLORE} takes those only if its timers are long. */
        ZONES,
        /** Explores as {@link #EXPLORE} does, but never with zones. */
        DIAGRAMS
    }
}
