package org.reachline.proof.bottom;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;

/**
 * A solver's variables that describe one bottom component, and the rules that tie each of its states to them. The graph has the steps of one mode that
 * start with one transition, which is not barred. No rule on states or steps is broken by a further claim being true. Not thread-safe.
 */
final class ComponentClaims {
    /** By transition: some step of the component fires it. */
    final int[] fires;

    /** By transition that {@link #canWait}: some step of the component {@link StepClauses disturbs} it while it waits for its window. */
    final int[] disturbed;

    /** By transition: it is an {@code anytime} one that the graph lacks. */
    final int[] barred;

    /** By literal: it may hold in some state of the component. */
    final int[] sometimes;

    /** An urgent switch may be open in some state of the component. */
    final int frozen;

    private final Solver solver;
    private final Net net;
    private final Literals literals;

    /** Solvers get the same numbers for them, since they come first. */
    ComponentClaims(Solver solver, Net net, Literals literals) {
        this.solver = solver;
        this.net = net;
        this.literals = literals;
        fires = solver.newVariables(net.size);
        disturbed = IntStream.range(0, net.size)
                .map(index -> canWait(index) ? solver.newVariable() : -solver.truth)
                .toArray();
        barred = IntStream.range(0, net.size)
                .map(index -> net.anytime.get(index) ? solver.newVariable() : -solver.truth)
                .toArray();
        sometimes = solver.newVariables(literals.size());
        frozen = solver.newVariable();
    }

    /** Returns the number of each. */
    IntStream all() {
        return IntStream.rangeClosed(solver.truth + 1, frozen);
    }

    IntStream anyFires(BitSet some) {
        return some.stream().map(index -> fires[index]);
    }

    /** Returns the arcs of a transition that may keep it from firing while it is enabled. */
    List<Take> windows(int index) {
        return net.isNeverLate(index)
                ? net.delays(index)
                : net.transition(index).takes().stream()
                        .filter(take -> take.earliest() > 0 || take.hasDeadline())
                        .toList();
    }

    /** Whether a starter with windows comes to be feasible if time passes and it is left alone, unless it is late already. */
    boolean canWait(int index) {
        return net.mode.timeDiverges()
                && net.spontaneous.get(index)
                && !net.isAlwaysOpen(index)
                && (net.isNeverLate(index) || windows(index).size() == 1);
    }

    /** Says that a marking is that of a state of the component. */
    void addState(ConditionLiterals marking) {
        for (int literal = 0; literal < sometimes.length; literal++) {
            solver.add(-marking.of(literals.test(literal)), sometimes[literal]);
        }
        solver.add(-marking.of(net.mode.frozen()), frozen);
        net.spontaneous.stream().forEach(index -> addEnabled(index, -marking.of(net.enabling.get(index))));
    }

    /** Says that a starter is enabled in some state of the component, unless one of some literals is true. What is feasible there fires on some edge. */
    void addEnabled(int index, int... otherwise) {
        unlessOpen(index)
                .ifPresent(excuses ->
                        solver.add(IntStream.concat(excuses, IntStream.of(otherwise)), fires[index], barred[index]));
        if (canWait(index) && net.isNeverLate(index)) {
            addWait(index, otherwise);
        }
    }

    /**
     * Says of a state in which a transition is enabled and not late, unless one of some literals is true, what comes of waiting. Let each step come only
     * when it is due. Time then diverges, unless an urgent switch opens. So the transition gets feasible, or some step disturbs it first.
     */
    void addWait(int index, int... otherwise) {
        solver.add(IntStream.of(otherwise), fires[index], barred[index], disturbed[index], frozen);
    }

    /**
     * Returns claims of which one is true, or else a transition is feasible in each state of the component in which it is enabled. A clock that no step
     * restarts is equal in all those states, since they reach each other. So it has stopped, if time passes on any edge.
     */
    Optional<IntStream> unlessOpen(int index) {
        if (net.isAlwaysOpen(index)) {
            return Optional.of(IntStream.empty());
        }
        if (!net.isNeverLate(index) || !timePassesInEachComponent()) {
            return Optional.empty();
        }
        return Optional.of(IntStream.concat(anyFires(restarting(index)), IntStream.of(frozen)));
    }

    /** At rest, time passes only on the edge of an {@code anytime} step. One whose window ends may have to come at once. */
    private boolean timePassesInEachComponent() {
        return net.mode.timeDiverges() && net.anytime.stream().allMatch(net::isNeverLate);
    }

    /** Returns a new set of the transitions that restart the clock of one of another's {@link #windows}. */
    BitSet restarting(int index) {
        BitSet some = new BitSet();
        windows(index).forEach(take -> some.or(net.touchers.get(take.place())));
        return some;
    }

    /** Returns a new set of the starters that are not due before the one window of a transition opens. */
    BitSet patientRivals(int index) {
        BitSet some = new BitSet();
        if (windows(index).size() == 1) {
            Take window = windows(index).getFirst();
            net.takers.get(window.place()).stream()
                    .filter(rival -> net.spontaneous.get(rival) && isNotDueBefore(net.transition(rival), window))
                    .forEach(some::set);
        }
        return some;
    }

    private boolean isNotDueBefore(Transition rival, Take window) {
        return rival.takes().stream()
                .filter(take -> take.place() == window.place())
                .anyMatch(take -> window.earliest()
                        <= (rival.takes().size() == 1
                                ? KeptDeadlines.firstDue(take, net.mode.rules())
                                : take.earliest()));
    }
}
