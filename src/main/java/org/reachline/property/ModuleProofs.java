package org.reachline.property;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Move;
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
 * that bound exact. Waits that go on for ever in no time are ruled out once for all claims. While either of the first two fails, the slice
 * takes in more modules. Once its budget is spent, the claim is judged as usual.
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

    /** Returns what gives each claim of one property its verdict if that holds, or else nothing. */
    BiFunction<Claim, SetAlgebra, Optional<Verdict>> proverOf(Claim shared) {
        if (shared instanceof Claim.LeadsTo claim
                && sets instanceof ExploredSets explored
                && claim.trigger() instanceof StateFormula.Marking trigger
                && claim.response() instanceof StateFormula.Marking response) {
            Proof proof = new Proof(
                    explored,
                    trigger,
                    response,
                    WaitMoves.of(task.model(), claim).moves());
            return (own, algebra) -> proof.attempt((Claim.LeadsTo) own, algebra);
        }
        return (_, _) -> Optional.empty();
    }

    /** The claims of one property share a slice. It costs at most a unit of work for each state, far less than a search. */
    private final class Proof {
        private final ExploredSets explored;
        private final StateFormula.Marking trigger;
        private final StateFormula.Marking response;
        private final MoveFilter continuing;
        private final SearchBudget budget;
        private @Nullable SliceWaits waits;
        private boolean failed = Boolean.FALSE.equals(timeGoesOn);

        Proof(
                ExploredSets explored,
                StateFormula.Marking trigger,
                StateFormula.Marking response,
                MoveFilter continuing) {
            this.explored = explored;
            this.trigger = trigger;
            this.response = response;
            this.continuing = continuing;
            if (work == null) {
                work = sets.count(ReachableSets.ALL)
                        .min(BigInteger.valueOf(MOST_WORK))
                        .longValue();
            }
            budget = new SearchBudget(Math.max(LEAST_WORK, work));
        }

        /** After one failure it tries no more, since the search that follows serves all claims. */
        Optional<Verdict> attempt(Claim.LeadsTo claim, SetAlgebra algebra) {
            Optional<Verdict> verdict = Optional.empty();
            try {
                if (!failed && claim.least() == Claim.LeadsTo.NO_LEAST) {
                    verdict = longestTime(claim, algebra)
                            .filter(_ -> timeGoesOn(explored))
                            .map(time -> new Verdict(true, BigInteger.valueOf(time), null));
                }
            } catch (NoVerdictException failure) {
                // A slice may overflow a place that the whole model keeps small.
                if (failure.reason() != NoVerdictException.Reason.OVER_BUDGET
                        && failure.reason() != NoVerdictException.Reason.TOKEN_OVERFLOW) {
                    throw failure;
                }
            }
            failed = verdict.isEmpty();
            return verdict;
        }

        private Optional<Long> longestTime(Claim.LeadsTo claim, SetAlgebra algebra) {
            SliceWaits known =
                    waits != null ? waits : waitsIn(ModelSlice.of(task.model(), List.of(trigger, response), budget));
            while (known != null && !(known.endWithin(claim.limit()) && isExact(known, claim.scope(), algebra))) {
                known = known.widerSlice().map(this::waitsIn).orElse(null);
            }
            waits = known;
            return Optional.ofNullable(known).map(exact -> exact.longest(claim.scope()::judges));
        }

        private SliceWaits waitsIn(ModelSlice slice) {
            return new SliceWaits(slice, task.entries(), trigger, response, continuing, budget);
        }

        private boolean isExact(SliceWaits known, ClaimScope scope, SetAlgebra algebra) {
            long bound = known.longest(scope::judges);
            // A bound that is too high must leave work for a wider slice.
            long spared = budget.workLeft() / 2;
            try (SetAlgebra scratch = algebra.scratch()) {
                return bound == 0
                        || explored.sample(scratch.where(known.worstStarts(scope::judges)), SAMPLES).stream()
                                .filter(start -> known.from(start) == bound)
                                .takeWhile(_ -> budget.workLeft() > spared)
                                .anyMatch(start -> waitsAsLong(start, known, budget));
            }
        }
    }

    /** Seeks a path from a state that waits for its whole bound. It takes only edges that lose none of it: the longest first, and of those the steps that disturb least, as they are due anyway. */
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
                    .sorted(Comparator.<Edge>comparingLong(edge -> edge.move().delay())
                            .thenComparing(edge -> isDue(state, edge.move())))
                    .map(Edge::target)
                    .filter(seen::add)
                    .forEachOrdered(pending::push);
        }
        return false;
    }

    private boolean isDue(State source, Move move) {
        return move instanceof Move.Fire step
                && step.transitions().stream()
                        .map(task.model()
                                .configurations()
                                .get(source.configuration())
                                .transitions()::get)
                        .noneMatch(transition -> transition.anytime()
                                || transition.takes().stream()
                                        .anyMatch(take -> take.hasDeadline()
                                                && source.clocks()[take.place()] + move.delay() < take.latest()));
    }

    /** Whether no path takes steps or urgent switches for ever in no time. Other switches cannot keep time from passing. */
    private boolean timeGoesOn(ExploredSets explored) {
        if (timeGoesOn == null) {
            timeGoesOn = !explored.mayStepForEver(ReachableSets.ALL, MoveFilter.ALL.inNoTime(task.model()));
        }
        return timeGoesOn;
    }
}
