package org.reachline.property;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * Proves a {@code leads to} on the few modules that it reads, with no search on the clocks of the whole graph.
 *
 * <p>Their {@link SliceWaits} bound the time from above, whatever the rest of the line does. One real wait that takes as long makes
 * that bound exact. Waits that go on for ever in no time are ruled out once for all claims. If any of the three fails, so does the
 * proof, and the claim is judged as usual.
 */
final class ModuleProofs {
    /** Keeps a slice's states within some tens of megabytes. */
    private static final long MOST_WORK = 200_000_000;

    /** This takes about a millisecond. */
    private static final long LEAST_WORK = 200_000;

    private static final int SAMPLES = 512;

    /** The search from one sample visits at most this many states for each unit of the wait, and as many besides. */
    private static final int VISITS_PER_UNIT = 16;

    private final Task task;
    private final ReachableSets sets;
    private @Nullable Long work;
    private @Nullable Boolean timeGoesOn;

    ModuleProofs(Task task, ReachableSets sets) {
        this.task = task;
        this.sets = sets;
    }

    /** Returns the verdict of a claim that holds, or nothing. It spends a unit of work for each state, far less than a search. */
    Optional<Verdict> prove(Claim any, SetAlgebra algebra) {
        if (!(any instanceof Claim.LeadsTo claim)
                || !(sets instanceof ExploredSets explored)
                || claim.scope().isLocal()
                || claim.least() != Claim.LeadsTo.NO_LEAST
                || Boolean.FALSE.equals(timeGoesOn)
                || !(claim.trigger() instanceof StateFormula.Marking trigger)
                || !(claim.response() instanceof StateFormula.Marking response)) {
            return Optional.empty();
        }
        if (work == null) {
            work = sets.count(ReachableSets.ALL)
                    .min(BigInteger.valueOf(MOST_WORK))
                    .longValue();
        }
        SearchBudget budget = new SearchBudget(Math.max(LEAST_WORK, work));
        try {
            SliceWaits waits = new SliceWaits(task.model(), task.entries(), trigger, response, budget);
            if (!waits.endWithin(claim.limit())) {
                return Optional.empty();
            }
            long[] bounds = waits.longestByConfiguration();
            long bound = Arrays.stream(bounds).max().orElseThrow();
            StateFormula worst = StateFormula.and(List.of(
                    trigger,
                    StateFormula.not(response),
                    StateFormula.in(bounds.length, index -> bounds[index] == bound)));
            boolean exact = bound == 0
                    || explored.sample(algebra.where((StateFormula.Marking) worst), SAMPLES).stream()
                            .anyMatch(start -> waits.from(start) == bound && waitsAsLong(start, waits, budget));
            return exact && timeGoesOn(explored)
                    ? Optional.of(new Verdict(true, BigInteger.valueOf(bound), null))
                    : Optional.empty();
        } catch (NoVerdictException failure) {
            // A slice may overflow a place that the whole model keeps small.
            if (failure.reason() == NoVerdictException.Reason.OVER_BUDGET
                    || failure.reason() == NoVerdictException.Reason.TOKEN_OVERFLOW) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    /** Seeks a path from a state that waits for its whole bound. It takes only edges that lose none of it, the longest first. */
    private boolean waitsAsLong(State start, SliceWaits waits, SearchBudget budget) {
        Interpreter interpreter = new Interpreter(task.model()).within(budget);
        Set<State> seen = new HashSet<>(List.of(start));
        Deque<State> pending = new ArrayDeque<>(seen);
        for (long visits = VISITS_PER_UNIT * (waits.from(start) + 1); visits > 0 && !pending.isEmpty(); visits--) {
            State state = pending.pop();
            long left = waits.from(state);
            if (left == 0) {
                return true;
            }
            interpreter.edges(state).stream()
                    .filter(edge -> edge.target().configuration() != Switch.OUTSIDE
                            && edge.move().delay() + waits.from(edge.target()) == left)
                    .sorted(Comparator.comparingLong(edge -> edge.move().delay()))
                    .map(Edge::target)
                    .filter(seen::add)
                    .forEachOrdered(pending::push);
        }
        return false;
    }

    /** Whether no path takes steps or urgent switches for ever in no time. Other switches cannot keep time from passing. */
    private boolean timeGoesOn(ExploredSets explored) {
        if (timeGoesOn == null) {
            timeGoesOn = !explored.mayStepForEver(ReachableSets.ALL, MoveFilter.ALL.inNoTime(task.model()));
        }
        return timeGoesOn;
    }
}
