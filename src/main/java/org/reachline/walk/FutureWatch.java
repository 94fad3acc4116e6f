package org.reachline.walk;

import static org.reachline.model.task.Verdict.Trace.NO_LOOP;
import static org.reachline.semantics.step.WaitRange.FOREVER;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.reachline.decide.EndSearch;
import org.reachline.decide.Question;
import org.reachline.model.ClaimScope;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.property.ListedFuture;
import org.reachline.semantics.interpreter.FutureBound;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.interpreter.TimeLockSearch;

/**
 * Finds the failures that only the future of a state shows: standstills, time locks, {@code live} and other {@code AG EF}. Steps
 * never lead out of those, so it asks only where a walk ends, or leaves a state at rest by a switch. Each answer comes from a small
 * search, and one that cannot settle its question reports nothing. One thread uses it at a time.
 */
final class FutureWatch implements WalkListener {
    private static final long SMALL_SEARCH = 200_000;
    private static final long LARGE_SEARCH = 2_000_000;

    /** A time lock is suspected after so many moves without a wait. */
    private static final int FROZEN_MOVES = 16;

    private final WalkTargets targets;
    private final WalkFindings findings;
    private final Interpreter interpreter;
    private final WalkAim aim;
    private final Reach wholeGraph;
    private final Reach stepsAlone;
    private final ProbeCredit standstills;
    private final ProbeCredit timeLocks;
    private final boolean hasPlannedEnds;
    private long moves;

    /** The moves that the walk had made when it last entered a configuration, and when time last passed. */
    private int entryDepth;

    private int waitDepth;

    /** The states of the walk that the probe in progress has looked at, by the moves that lead to them. */
    private final Map<Integer, State> states = new HashMap<>();

    /** The searches for one kind of property, with what they have found during the probe in progress. */
    private static final class Reach {
        final Model bounded;
        final Interpreter listing;
        final ProbeCredit boundCredit;
        final ProbeCredit listCredit;
        final Map<State, Optional<FutureBound>> bounds = new HashMap<>();
        final Map<State, Optional<ListedFuture>> lists = new HashMap<>();

        Reach(Model bounded, Interpreter listing, WalkAim aim) {
            boundCredit = new ProbeCredit(LARGE_SEARCH, aim);
            listCredit = new ProbeCredit(SMALL_SEARCH, aim);
            this.bounded = bounded;
            this.listing = listing;
        }

        boolean boundShows(StateFormula formula, State state) {
            return bounds.computeIfAbsent(
                            state, _ -> boundCredit.search(budget -> new FutureBound(bounded, state, budget)))
                    .filter(future -> surely(formula, true, state, future))
                    .isPresent();
        }

        boolean listShows(StateFormula formula, ClaimScope scope, State state) {
            return lists.computeIfAbsent(
                            state, _ -> listCredit.search(budget -> new ListedFuture(listing, state, budget)))
                    .filter(future -> future.satisfies(formula, scope))
                    .isPresent();
        }
    }

    FutureWatch(WalkTargets targets, WalkFindings findings, Interpreter interpreter, WalkAim aim) {
        this.aim = aim;
        standstills = new ProbeCredit(SMALL_SEARCH, aim);
        timeLocks = new ProbeCredit(LARGE_SEARCH, aim);
        this.targets = targets;
        this.findings = findings;
        this.interpreter = interpreter;
        Model model = targets.model;
        wholeGraph = new Reach(model, interpreter, aim);
        stepsAlone = new Reach(
                new Model(model.configurations(), List.of(), model.rules(), model.initial()),
                new Interpreter(new Model(
                        model.configurations(),
                        model.switches().stream()
                                .filter(Switch::urgent)
                                .map(FutureWatch::leadingNowhere)
                                .toList(),
                        model.rules(),
                        model.initial())),
                aim);
        hasPlannedEnds = IntStream.range(0, model.configurations().size()).anyMatch(targets.questions::isPlannedEnd);
    }

    /** Returns an urgent switch that still stops time, but that a search does not follow. */
    private static Switch leadingNowhere(Switch urgent) {
        return new Switch(
                urgent.name(),
                urgent.source(),
                Switch.OUTSIDE,
                urgent.guard(),
                List.of(),
                false,
                true,
                false,
                urgent.location());
    }

    @Override
    public void began(WalkState initial) {
        entryDepth = initial.depth();
        waitDepth = initial.depth();
    }

    @Override
    public void firing(WalkState before, long wait, int[] transitions, int count) {
        moves++;
        waitDepth = wait > 0 ? before.depth() + 1 : waitDepth;
    }

    @Override
    public void switching(WalkState before, long wait, int switchIndex) {
        moves++;
        if (before.longestWait() == FOREVER) {
            ended(before);
        }
        entryDepth = before.depth() + 1;
    }

    @Override
    public void ended(WalkState last) {
        moves++;
        probeBuiltIns(last);
        List<WalkTargets.Sought> sought = targets.badFutures.get(last.configuration());
        for (Reach reach : List.of(stepsAlone, wholeGraph)) {
            boolean mayBound = reach.boundCredit.allows(moves);
            boolean mayList = reach.listCredit.allows(moves);
            for (int index = 0; (mayBound || mayList) && index < sought.size(); index++) {
                WalkTargets.Sought bad = sought.get(index);
                ClaimScope scope = targets.claim(bad.question()).scope();
                if (scope.isLocal() == (reach == stepsAlone) && mayBound) {
                    probe(bad.question(), last, depth -> reach.boundShows(bad.formula(), stateAt(last, depth)));
                }
                if (scope.isLocal() == (reach == stepsAlone) && mayList) {
                    probe(bad.question(), last, depth -> reach.listShows(bad.formula(), scope, stateAt(last, depth)));
                }
            }
            reach.bounds.clear();
            reach.lists.clear();
        }
        states.clear();
    }

    private void probeBuiltIns(WalkState last) {
        boolean mayStand = (last.longestWait() == FOREVER || last.depth() - waitDepth >= FROZEN_MOVES)
                && standstills.allows(moves);
        boolean mayBeLocked =
                last.longestWait() == 0 && last.depth() - waitDepth >= FROZEN_MOVES && timeLocks.allows(moves);
        if (!mayStand && !mayBeLocked) {
            return;
        }
        for (int number : targets.localQuestions.get(last.configuration())) {
            Question question = targets.question(number);
            if (question instanceof Question.NoStandstill && mayStand) {
                probe(number, last, depth -> isStandstill(stateAt(last, depth)));
            } else if (question instanceof Question.NoTimeLock && mayBeLocked) {
                probe(number, last, depth -> isTimeLock(stateAt(last, depth)));
            }
        }
    }

    /** If the last state shows a failure, bisects for the first that does since the configuration was entered. */
    private void probe(int question, WalkState last, IntPredicate showsAt) {
        if (!aim.isWorthASearch(question, last.depth()) || !showsAt.test(last.depth())) {
            return;
        }
        int shown = last.depth();
        for (int low = entryDepth; low < shown; ) {
            int middle = (low + shown) >>> 1;
            if (showsAt.test(middle)) {
                shown = middle;
            } else {
                low = middle + 1;
            }
        }
        findings.fail(question, last.path(shown), NO_LOOP);
    }

    private State stateAt(WalkState last, int depth) {
        return states.computeIfAbsent(depth, _ -> depth == last.depth() ? last.state() : last.stateAfter(depth));
    }

    private boolean isStandstill(State state) {
        standstills.spend(16L * (ProbeCredit.WORK_OF_A_MOVE + state.marking().length));
        return standstills
                .search(budget -> {
                    StandstillSearch search = new StandstillSearch(targets.model, interpreter);
                    search.limitWork(SMALL_SEARCH);
                    return search.isStandstill(state)
                            && (!hasPlannedEnds
                                    || new EndSearch(interpreter, targets.questions::isPlannedEnd, budget)
                                            .mayMissAllEnds(state));
                })
                .orElse(false);
    }

    private boolean isTimeLock(State state) {
        return timeLocks
                .search(budget -> new TimeLockSearch(targets.model, interpreter, budget).isTimeLock(state))
                .orElse(false);
    }

    /** Whether a formula has a value in a state, as far as the marking and a bound on the future tell. */
    private static boolean surely(StateFormula formula, boolean value, State state, FutureBound future) {
        return switch (formula) {
            case StateFormula.Marking marking ->
                marking.formulas().get(state.configuration()).holds(state.marking()) == value;
            case StateFormula.Not not -> surely(not.operand(), !value, state, future);
            case StateFormula.And and ->
                value
                        ? and.operands().stream().allMatch(operand -> surely(operand, true, state, future))
                        : and.operands().stream().anyMatch(operand -> surely(operand, false, state, future));
            case StateFormula.ExistsUntil until -> !value && !future.mayCome(until.goal());
            default -> false;
        };
    }
}
