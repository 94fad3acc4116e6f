package org.reachline.property;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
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

    /** The search for a real wait may take this many times the work of the slices. A local property needs one in each configuration. */
    private static final int WITNESS_IN_WORK = 4;

    private static final int LOCAL_WITNESSES_IN_WORK = 16;

    private static final int SAMPLES_OF_EACH = 8;
    private static final int MOST_SAMPLES = 512;

    /** A time is worked out up to twice its limit and this much, since a claim that fails has a value too. */
    private static final int SPARE_TIME = 500;
    /** A trace tries so many walks of each length. */
    private static final int WALKS = 8;

    private final Task task;
    private final Interpreter interpreter;
    private final ReachableSets sets;
    private @Nullable Long work;
    private @Nullable Boolean timeGoesOn;

    /** Judges the claims of one property. {@code usual} does what it cannot: that gives the verdict, or goes on with a trace that is begun. */
    @FunctionalInterface
    interface Prover {
        Verdict judge(Claim claim, SetAlgebra algebra, TraceBuilder trace, Supplier<Verdict> usual);
    }

    ModuleProofs(Task task, ReachableSets sets, Interpreter interpreter) {
        this.interpreter = interpreter;
        this.task = task;
        this.sets = sets;
    }

    Prover proverOf(Claim shared) {
        if (shared instanceof Claim.LeadsTo claim
                && sets instanceof SampledSets sampled
                && claim.trigger() instanceof StateFormula.Marking trigger
                && claim.response() instanceof StateFormula.Marking response) {
            return new Proof(
                    sampled,
                    trigger,
                    response,
                    WaitMoves.of(task.model(), claim).moves(),
                    claim.scope().isLocal() ? LOCAL_WITNESSES_IN_WORK : WITNESS_IN_WORK);
        }
        return (_, _, _, usual) -> usual.get();
    }

    /** The claims of one property share a slice. It may cost only a small part of what a search does. */
    private final class Proof implements Prover {
        private final SampledSets sampled;
        private final StateFormula.Marking trigger;
        private final StateFormula.Marking response;
        private final MoveFilter continuing;
        private final SearchBudget budget;
        private final SearchBudget witnessBudget;
        private @Nullable SliceWaits waits;
        private @Nullable List<State> few;
        private boolean failed = Boolean.FALSE.equals(timeGoesOn);

        Proof(
                SampledSets sampled,
                StateFormula.Marking trigger,
                StateFormula.Marking response,
                MoveFilter continuing,
                int witnessesInWork) {
            this.sampled = sampled;
            this.trigger = trigger;
            this.response = response;
            this.continuing = continuing;
            if (work == null) {
                work = sampled.smallWork().min(BigInteger.valueOf(MOST_WORK)).longValue();
            }
            budget = new SearchBudget(Math.max(LEAST_WORK, work));
            witnessBudget = new SearchBudget(Math.min(MOST_WORK, witnessesInWork * budget.workLeft()));
        }

        @Override
        public Verdict judge(Claim any, SetAlgebra algebra, TraceBuilder trace, Supplier<Verdict> usual) {
            Claim.LeadsTo claim = (Claim.LeadsTo) any;
            Long time = attempt(claim, algebra).orElse(null);
            if (time == null) {
                return usual.get();
            }
            Verdict verdict = new Verdict(time <= claim.limit(), BigInteger.valueOf(time), null);
            return verdict.holds()
                    ? verdict
                    : trace.showing(
                            verdict,
                            () -> worstPath(claim.scope(), algebra, trace)
                                    .ifPresentOrElse(
                                            trace::follow,
                                            () -> checkState(!usual.get().holds(), "a proof and a search differ")));
        }

        private Optional<List<Move>> worstPath(ClaimScope scope, SetAlgebra algebra, TraceBuilder trace) {
            if (task.entries().size() > 1) {
                return Optional.empty();
            }
            SliceWaits known = requireNonNull(waits);
            int starts = algebra.where(known.worstStarts(known.withLongest(scope::judges)));
            Optional<List<Move>> approach = trace.endsIn(starts)
                    ? Optional.of(List.of())
                    : sets.path(trace.end(), ReachableSets.ALL, starts, MoveFilter.ALL);
            return approach.flatMap(first -> {
                State near = interpreter.replay(trace.end(), first).end();
                return withinBudget(() -> witness(known, scope).from(Collections.nCopies(WALKS, near)))
                        .map(rest ->
                                Stream.concat(first.stream(), rest.stream()).toList());
            });
        }

        /** After one failure it tries no more, since the search that follows serves all claims. */
        private Optional<Long> attempt(Claim.LeadsTo claim, SetAlgebra algebra) {
            Optional<Long> time = failed || claim.least() != Claim.LeadsTo.NO_LEAST
                    ? Optional.empty()
                    : withinBudget(() -> longestTime(claim, algebra)).filter(_ -> timeGoesOn(sampled));
            failed = time.isEmpty();
            return time;
        }

        private Optional<Long> longestTime(Claim.LeadsTo claim, SetAlgebra algebra) {
            SliceWaits known =
                    waits != null ? waits : waitsIn(ModelSlice.of(task.model(), List.of(trigger, response), budget));
            long most = LongMath.saturatedAdd(LongMath.saturatedMultiply(claim.limit(), 2), SPARE_TIME);
            while (known != null && !(known.endWithin(most) && isExact(known, claim.scope(), algebra))) {
                few = null;
                known = known.widerSlice().map(this::waitsIn).orElse(null);
            }
            waits = known;
            return Optional.ofNullable(known).map(exact -> exact.longest(claim.scope()::judges));
        }

        private SliceWaits waitsIn(ModelSlice slice) {
            return new SliceWaits(slice, task.entries(), trigger, response, continuing, budget);
        }

        /** One sample of a few states in each configuration serves most claims. */
        private boolean isExact(SliceWaits known, ClaimScope scope, SetAlgebra algebra) {
            if (known.longest(scope::judges) == 0) {
                return true;
            }
            IntPredicate worst = known.withLongest(scope::judges);
            if (few == null) {
                few = sample(known, scope.isLocal() ? scope::covers : worst, SAMPLES_OF_EACH, algebra);
            }
            return witness(known, scope)
                            .from(few.stream()
                                    .filter(state -> worst.test(state.configuration()))
                                    .toList())
                            .isPresent()
                    || witness(known, scope)
                            .from(sample(known, worst, MOST_SAMPLES, algebra))
                            .isPresent();
        }

        private List<State> sample(SliceWaits known, IntPredicate configurations, int ofEach, SetAlgebra algebra) {
            Map<Integer, long[]> wanted = known.worstClocks(configurations);
            try (SetAlgebra scratch = algebra.scratch()) {
                return sampled.sample(
                        scratch.where(known.worstStarts(configurations)),
                        wanted,
                        Math.min(MOST_SAMPLES, ofEach * wanted.size()));
            }
        }

        private WaitWitness witness(SliceWaits known, ClaimScope scope) {
            long bound = known.longest(scope::judges);
            Predicate<State> beginsWorst = state -> scope.judges(state.configuration())
                    && trigger.formulas().get(state.configuration()).holds(state.marking())
                    && known.from(state) == bound;
            return new WaitWitness(interpreter, known, beginsWorst, witnessBudget);
        }
    }

    private static <T> Optional<T> withinBudget(Supplier<Optional<T>> search) {
        try {
            return search.get();
        } catch (NoVerdictException failure) {
            // A slice may overflow a place that the whole model keeps small.
            if (failure.reason() == NoVerdictException.Reason.OVER_BUDGET
                    || failure.reason() == NoVerdictException.Reason.TOKEN_OVERFLOW) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    /** Whether no path takes steps or urgent switches for ever in no time. Other switches cannot keep time from passing. */
    private boolean timeGoesOn(SampledSets sampled) {
        if (timeGoesOn == null) {
            timeGoesOn = sampled.timeGoesOn(task.model());
        }
        return timeGoesOn;
    }
}
