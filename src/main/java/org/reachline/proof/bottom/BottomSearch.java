package org.reachline.proof.bottom;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition.Test;

/**
 * Shows that each bottom component of one mode has a goal. One solver guesses the {@link ComponentClaims} of a component without it, and one of its states.
 * Each claim that something happens in it then needs a witness among the {@link StepClauses}, which keeps all other claims. If one has none, the reason
 * is a further rule on components, which serves all later goals too. Not thread-safe.
 */
final class BottomSearch {
    private final Net net;
    private final Literals literals;
    private final StepClauses steps;
    private final Solver solver;
    private final ComponentClaims claims;

    /** Any one state of the component. */
    private final ConditionLiterals state;

    /** For a condition, the claim that some state of the component has it, by its number in the steps' solver. */
    private final Map<TokenCondition, Integer> met = new HashMap<>();

    /** For each of those, its number in this solver. */
    private final Int2IntMap ownNumbers = new Int2IntOpenHashMap();

    /** A claim is true only if a literal of the steps' solver can be. */
    private record Duty(int claim, int witness) {}

    BottomSearch(LineInvariants invariants, int mode, SolverMeter meter) {
        net = invariants.modes.get(mode).net();
        steps = invariants.steps.get(mode);
        Pairs pairs = invariants.modes.get(mode).pairs();
        literals = pairs.literals;
        solver = new Solver(meter);
        solver.preferFalse();
        claims = new ComponentClaims(solver, net, literals);
        state = ConditionLiterals.ofMarking(solver, literals);
        InvariantClauses reachable = new InvariantClauses(solver, state, literals);
        reachable.add(pairs);
        reachable.add(invariants.equations.get(mode), invariants.limits(mode));
        invariants.modes.get(mode).lemmas().forEach(lemma -> solver.add(state.of(lemma)));
        invariants.modes.get(mode).idle().forEach(index -> solver.add(-claims.fires[index]));
        claims.addState(state);
        IntStream.range(0, net.places).forEach(this::addBalance);
        IntStream.range(0, literals.size()).forEach(this::addSometimes);
        meter.spend((long) net.size * (net.size + net.places));
        new LocalRules(solver, net, pairs, claims).addAll();
        net.anytime.stream().forEach(index -> solver.add(-claims.fires[index], -claims.barred[index]));
    }

    /** Each step of a component is on a loop, so what one transition adds to a place another takes away. */
    private void addBalance(int place) {
        int fills = solver.join(false, claims.anyFires(net.fillers.get(place)).toArray());
        int drains = solver.join(false, claims.anyFires(net.drainers.get(place)).toArray());
        solver.add(-fills, drains);
        solver.add(-drains, fills);
    }

    /** A literal that is false in one state is false in all, unless a step changes its place. */
    private void addSometimes(int literal) {
        Test test = literals.test(literal);
        BitSet changing = (test.atLeast() ? net.fillers : net.drainers).get(test.place());
        solver.add(claims.anyFires(changing), -claims.sometimes[literal], state.of(test));
        claims.anyFires(changing).forEach(fires -> solver.add(-fires, claims.sometimes[literal]));
    }

    /** Whether each bottom component of the graph without some {@code anytime} transitions fires one of some others, or has a state with a condition. */
    boolean eachHas(BitSet goals, TokenCondition condition, BitSet barred) {
        int meets = claimOf(condition);
        IntList assumptions = policy(barred);
        claims.anyFires(goals).forEach(fires -> assumptions.add(-fires));
        assumptions.add(-ownNumbers.get(meets));
        for (int guesses = 1; solver.isSatisfiable(assumptions); guesses++) {
            if (!learnsFromGuess(dutiesOfGuess(goals, condition), meets, guesses * guesses)) {
                return false;
            }
        }
        return true;
    }

    private IntList policy(BitSet barred) {
        return IntArrayList.toList(
                net.anytime.stream().map(index -> (barred.get(index) ? 1 : -1) * claims.barred[index]));
    }

    private int claimOf(TokenCondition condition) {
        return met.computeIfAbsent(condition, _ -> {
            int claim = steps.solver.newVariable();
            steps.solver.add(-steps.before.of(condition), claim);
            steps.solver.add(-steps.after.of(condition), claim);
            int own = solver.newVariable();
            solver.add(-state.of(condition), own);
            ownNumbers.put(claim, own);
            return claim;
        });
    }

    /** Those near the goal come first, since they most likely show why it comes. */
    private List<Duty> dutiesOfGuess(BitSet goals, TokenCondition condition) {
        List<Duty> duties = new ArrayList<>(List.of(new Duty(claims.frozen, steps.before.of(net.mode.frozen()))));
        for (int index : net.byDistanceFrom(goals, condition)) {
            duties.add(new Duty(claims.disturbed[index], steps.disturbing[index]));
            duties.add(new Duty(claims.fires[index], steps.firing[index]));
        }
        duties.removeIf(duty -> !solver.holds(duty.claim));
        return duties;
    }

    /**
     * Returns false if each duty of the last guess has a witness.
     *
     * @param further once one lacks it, the guess is given up after so many in a row have not
     */
    private boolean learnsFromGuess(List<Duty> open, int meets, int further) {
        IntList assumptions = IntArrayList.toList(
                claims.all().filter(claim -> !solver.holds(claim)).map(claim -> -claim));
        assumptions.add(-meets);
        boolean learnt = false;
        for (int patience = open.size(); !open.isEmpty() && patience > 0; patience--) {
            Duty duty = open.removeFirst();
            assumptions.add(duty.witness);
            if (steps.solver.isSatisfiable(assumptions)) {
                open.removeIf(other -> steps.solver.holds(other.witness));
            } else {
                learn(duty, steps.solver.core(assumptions));
                learnt = true;
                patience = further + 1;
            }
            assumptions.removeLast();
        }
        return learnt;
    }

    /** @param core has the duty's witness, and the denials of claims of which it needs one */
    private void learn(Duty duty, IntList core) {
        solver.add(
                core.intStream()
                        .filter(assumed -> assumed != duty.witness)
                        .map(assumed -> ownNumbers.getOrDefault(-assumed, -assumed)),
                -duty.claim);
    }

    /** Guesses whether a component can have a goal although it leaves out an {@code anytime} transition that is enabled, and some others. */
    boolean mayDoWithout(int step, BitSet goals, TokenCondition condition, BitSet barred) {
        IntList assumptions = policy(barred);
        assumptions.add(state.of(net.enabling.get(step)));
        assumptions.add(solver.join(
                false,
                IntStream.concat(claims.anyFires(goals), IntStream.of(state.of(condition)))
                        .toArray()));
        return solver.isSatisfiable(assumptions);
    }
}
