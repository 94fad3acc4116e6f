package org.reachline.property;

import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;

/**
 * Finds the states from which the response of a {@code leads to} need not come, and shows how. It looks only
 * at a cone around the waits of one trigger. Its sets are made when first needed.
 */
final class Avoidance {
    private static final int UNKNOWN = -1;

    private final FormulaSets formulas;
    private final Model model;
    private final SetAlgebra algebra;
    private final ReachableSets sets;
    private final StateFormula response;
    private final WaitMoves wait;
    private final MoveFilter moves;
    private final boolean hasSwitches;

    /** No wait leaves it. */
    final int cone;

    /** Its states in which the response is still to come, and the others. */
    final int waiting;

    final int answered;

    private int onSomePath = UNKNOWN;
    private int onCountingPath = UNKNOWN;
    /** Is known only if it {@link #keepsToJams}. */
    private int jams = UNKNOWN;
    /** Is known only if {@link #lastsWithoutIdleSwitches} has searched for such states. */
    private int onForcedPath = UNKNOWN;

    Avoidance(
            FormulaSets formulas, ReachableSets sets, Trigger trigger, Claim.LeadsTo claim, WaitMoves wait, int among) {
        this.formulas = formulas;
        this.sets = sets;
        response = claim.response();
        this.wait = wait;
        model = formulas.model;
        algebra = formulas.algebra;
        moves = wait.moves();
        hasSwitches = IntStream.range(0, model.switches().size()).anyMatch(moves::takesSwitch);
        int unanswered = formulas.lackingResponse(claim);
        cone = trigger.cone(unanswered);
        waiting = algebra.intersection(algebra.intersection(cone, among), unanswered);
        answered = algebra.difference(cone, waiting);
    }

    /**
     * Tells whether a wait can lead into a <i>jam</i>: a state from which steps lead neither to the response nor to an urgent switch. That is the usual
     * cause of a failure, and takes only two searches. If so, it gives only the states that lead there from now on. There is no fairness, and the response is no step.
     */
    boolean keepsToJams(Trigger trigger) {
        int urgent = algebra.where(
                StateFormula.opening(model, index -> model.switches().get(index).urgent()));
        int ends = algebra.union(answered, algebra.intersection(waiting, urgent));
        int stuck = algebra.difference(waiting, algebra.somePath(waiting, ends, MoveFilter.stepsOf(model)));
        if (!algebra.isEmpty(stuck) && trigger.beginsIn(algebra.somePath(waiting, stuck, moves))) {
            jams = stuck;
            onSomePath = algebra.somePath(waiting, jams, moves);
            onCountingPath = onSomePath;
        }
        return jams != UNKNOWN;
    }

    /** Returns the states from which a path waits for ever or until it is at rest, be it unfair or only switching in no time. */
    int onSomePath() {
        if (onSomePath == UNKNOWN) {
            onSomePath = waitingOn(moves);
        }
        return onSomePath;
    }

    /**
     * True if a state can wait for ever by steps and urgent switches alone. It may also be true if those lead to rest.
     * It searches on clocks only if the markings have a cycle.
     */
    boolean lastsWithoutIdleSwitches(ExploredSets explored) {
        if (!explored.mayStepForEver(waiting, forced())) {
            return false;
        }
        onForcedPath = waitingOn(forced());
        return !algebra.isEmpty(onForcedPath);
    }

    /**
     * If a wait can begin in a state that {@link #lastsWithoutIdleSwitches} has found, it gives only those states from now on. All their
     * paths count, given that there is no fairness, and that no wait takes steps or urgent switches for ever in no time.
     */
    void keepToForcedPaths(Trigger trigger) {
        if (onForcedPath != UNKNOWN && trigger.beginsIn(onForcedPath)) {
            onSomePath = onForcedPath;
            onCountingPath = onForcedPath;
        }
    }

    private MoveFilter forced() {
        return moves.barring(
                MoveFilter.stepsAnd(model, index -> model.switches().get(index).urgent())
                        .barredSwitches());
    }

    private int waitingOn(MoveFilter taken) {
        return algebra.difference(cone, algebra.everyPath(algebra.difference(cone, algebra.atRest()), answered, taken));
    }

    /** Returns those states from which a path that counts waits for ever, or until it is at rest. */
    int onCountingPath() {
        if (onCountingPath == UNKNOWN) {
            if (formulas.scope.hasFairness()) {
                onCountingPath = fairCycles().lasting(onSomePath(), ends());
            } else {
                onCountingPath = hasSwitches ? withoutIdleSwitching() : onSomePath();
            }
        }
        return onCountingPath;
    }

    /** Goes on from one of the states {@link #onCountingPath}. */
    void show(TraceBuilder trace) {
        int avoiding = onCountingPath();
        if (trace.endsIn(algebra.somePath(avoiding, resting(), moves))) {
            trace.goTo(avoiding, resting(), moves);
        } else if (jams != UNKNOWN) {
            trace.goTo(avoiding, jams, moves);
            trace.loop(jams, MoveFilter.stepsOf(model));
        } else if (avoiding == onForcedPath) {
            trace.loop(avoiding, forced());
        } else if (hasSwitches && trace.endsIn(algebra.somePath(avoiding, trapped(), moves))) {
            trace.goTo(avoiding, trapped(), moves);
            trace.loop(avoiding, moves);
        } else if (formulas.scope.hasFairness()) {
            fairCycles().show(avoiding, trace);
        } else if (hasSwitches) {
            trace.loop(avoiding, moves, () -> {
                trace.goTo(avoiding, progressing(algebra, avoiding), moves);
                trace.take(moves.with(MoveFilter.Delay.BEFORE_SWITCHES), avoiding);
            });
        } else {
            trace.loop(avoiding, moves);
        }
    }

    private Cycles fairCycles() {
        return new Cycles(
                model,
                algebra,
                cone,
                moves,
                hasSwitches ? MoveFilter.Delay.BEFORE_SWITCHES : MoveFilter.Delay.ANY,
                formulas.scope);
    }

    private int ends() {
        return hasSwitches ? algebra.union(resting(), trapped()) : resting();
    }

    private int resting() {
        return formulas.withoutFairSteps(algebra.intersection(waiting, algebra.atRest()));
    }

    /**
     * Returns states from which every path fails, even one that only switches in no time, since the line can do nothing else.
     * If all paths count, so do those from any other state that cannot reach the response, and their traces say more.
     */
    private int trapped() {
        int wayOut = algebra.union(formulas.satisfying(response), answered);
        if (!moves.barredSwitches().isEmpty()) {
            wayOut = algebra.union(wayOut, formulas.satisfying(wait.endingSwitchOpen(model)));
        }
        if (formulas.scope.isLocal() || formulas.scope.hasFairness()) {
            int stepping = algebra.predecessors(formulas.states, MoveFilter.stepsOf(model));
            wayOut = algebra.union(wayOut, algebra.union(stepping, algebra.atRest()));
        }
        return algebra.difference(waiting, algebra.somePath(waiting, algebra.intersection(cone, wayOut), moves));
    }

    /**
     * Takes out the states that can avoid the response only by switching for ever in no time. Each that remains leads,
     * through others that do, to one of the ends, or to a step or a wait after which it is still among them.
     *
     * <p>Each round takes out the states one step further from the response. If that goes on for long, and the sets can,
     * one search does the rest. It costs about a round for each switch of the longest row. Beside long timers, the states that need no further step are found
     * beforehand, by {@link EndlessSwitching}.
     */
    private int withoutIdleSwitching() {
        boolean timesFirst = sets instanceof ExploredSets && EndlessSwitching.suits(model);
        int ends = timesFirst
                ? algebra.union(ends(), EndlessSwitching.within(onSomePath(), moves, algebra, (ExploredSets) sets))
                : ends();
        MoveFilter onwards = timesFirst
                ? moves.barring(MoveFilter.stepsOf(model).barredSwitches())
                : moves.with(MoveFilter.Delay.BEFORE_SWITCHES);
        OptionalInt row =
                sets instanceof ExploredSets && !timesFirst ? IdleSwitches.longestRow(model) : OptionalInt.empty();
        SetAlgebra holder = algebra.scratch();
        try {
            for (int left = onSomePath(), round = 0; ; round++) {
                int known = left;
                if (row.isPresent() && round > row.orElseThrow()) {
                    return algebra.define(set ->
                            ((ExploredSets) sets).computeProgressing(set, known, ends, moves, row.orElseThrow()));
                }
                ClaimTurn.payForRound();
                SetAlgebra previous = holder;
                holder = algebra.scratch();
                try (previous) {
                    left = holder.somePath(
                            known,
                            holder.union(ends, holder.intersection(known, holder.predecessors(known, onwards))),
                            moves);
                    if (sets.isEmpty(holder.difference(known, left))) {
                        return algebra.copy(left);
                    }
                }
            }
        } finally {
            holder.close();
        }
    }

    private int progressing(SetAlgebra maker, int set) {
        return maker.intersection(set, maker.predecessors(set, moves.with(MoveFilter.Delay.BEFORE_SWITCHES)));
    }
}
