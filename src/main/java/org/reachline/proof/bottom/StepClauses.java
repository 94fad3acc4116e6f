package org.reachline.proof.bottom;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.model.Transition.Test;

/**
 * A solver whose solutions have each step within a bottom component, and each of its states as a step that fires nothing. With all {@link ComponentClaims} true,
 * they have each reachable step that starts with one transition. Not thread-safe.
 */
final class StepClauses {
    /** The transitions that a starter with more steps can force are taken to fire independently. */
    private static final int MOST_STEPS_OF_A_STARTER = 32;

    final Solver solver;
    final ComponentClaims claims;
    final ConditionLiterals before;
    final ConditionLiterals after;

    /** By transition: the step fires it. */
    final int[] firing;

    /**
     * By transition that can wait: the step <i>disturbs</i> it. That is, it is enabled before, and the step disables it or restarts one of its clocks,
     * and starts with a transition that may be due before its window opens.
     */
    final int[] disturbing;

    /** The step loses none of the events that are taken to be kept. */
    private final int keeping;

    private final Net net;
    private final Literals literals;
    private final int[] limits;

    StepClauses(KnownMode known, SolverMeter meter) {
        net = known.net();
        limits = known.limits();
        Pairs pairs = known.pairs();
        literals = pairs.literals;
        solver = new Solver(meter);
        claims = new ComponentClaims(solver, net, literals);
        before = ConditionLiterals.ofMarking(solver, literals);
        after = ConditionLiterals.ofMarking(solver, literals);
        firing = solver.newVariables(net.size);
        new InvariantClauses(solver, before, literals).add(pairs);
        for (ConditionLiterals marking : List.of(before, after)) {
            known.lemmas().forEach(lemma -> solver.add(marking.of(lemma)));
            claims.addState(marking);
        }
        known.idle().forEach(index -> solver.add(-firing[index]));
        addOneStarter();
        IntStream.range(0, net.size).forEach(this::addTransition);
        IntStream.range(0, net.places).forEach(this::addPlace);
        keeping = solver.newVariable();
        known.kept()
                .forEach(event -> event.drivers()
                        .forEach(driver -> solver.add(anyOf(event.reactions()), -firing[driver], -keeping)));
        int due = solver.join(
                false,
                net.spontaneous.stream()
                        .filter(index -> !net.anytime.get(index))
                        .map(index -> firing[index])
                        .toArray());
        disturbing = IntStream.range(0, net.size)
                .map(index -> claims.canWait(index) ? addDisturbing(index, due) : -solver.truth)
                .toArray();
    }

    private IntStream anyOf(BitSet some) {
        return some.stream().map(index -> firing[index]);
    }

    private IntStream anyOf(List<Integer> some) {
        return some.stream().mapToInt(index -> firing[index]);
    }

    private void addOneStarter() {
        int earlier = -solver.truth;
        for (int starter : anyOf(net.spontaneous).toArray()) {
            solver.add(-earlier, -starter);
            earlier = solver.join(false, earlier, starter);
        }
    }

    private void addTransition(int index) {
        int enabled = before.of(net.enabling.get(index));
        solver.add(-firing[index], enabled);
        solver.add(-firing[index], claims.fires[index]);
        if (net.spontaneous.get(index)) {
            addInPlaceOfRivals(index, enabled);
            if (claims.canWait(index) && !net.isNeverLate(index)) {
                // A clock that has just restarted is not late.
                anyOf(claims.restarting(index))
                        .forEach(step -> claims.addWait(index, -step, -after.of(net.enabling.get(index))));
            }
        } else {
            addForced(index, enabled);
        }
    }

    /** A starter could fire in place of a rival whose windows lie within its own. */
    private void addInPlaceOfRivals(int index, int enabled) {
        if (!net.isAlwaysOpen(index)) {
            net.rivals(index).stream()
                    .filter(rival ->
                            claims.windows(index).stream().allMatch(window -> isOpenWith(index, window, rival)))
                    .forEach(rival -> solver.add(-firing[rival], -enabled, claims.fires[index], claims.barred[index]));
        }
    }

    private boolean isOpenWith(int index, Take window, int rival) {
        return net.transition(rival).takes().stream()
                .anyMatch(take -> take.place() == window.place()
                        && take.earliest() >= window.earliest()
                        && (take.latest() <= window.latest() || net.isNeverLate(index)));
    }

    /** One that is triggered and feasible fires, or a rival does. If the starter alone triggers it and is no rival, some step has it before all others. */
    private void addForced(int index, int enabled) {
        Transition forced = net.transition(index);
        int triggered = solver.join(
                true,
                forced.neededTriggers().stream()
                        .mapToInt(drivers -> solver.join(false, anyOf(drivers).toArray()))
                        .toArray());
        solver.add(-firing[index], triggered);
        BitSet rivals = net.rivals(index);
        claims.unlessOpen(index)
                .ifPresent(excuses ->
                        solver.add(IntStream.concat(excuses, anyOf(rivals)), -triggered, -enabled, firing[index]));
        forced.triggers().stream()
                .flatMap(List::stream)
                .filter(driver -> net.spontaneous.get(driver)
                        && !rivals.get(driver)
                        && forced.isTriggeredBy(other -> other == driver))
                .forEach(driver -> claims.unlessOpen(index)
                        .ifPresent(excuses -> solver.add(excuses, -firing[driver], -enabled, claims.fires[index])));
    }

    private void addPlace(int place) {
        List<Test> levels = literals.levelsOf(place);
        for (Test level : levels) {
            solver.add(anyOf(net.fillers.get(place)), -after.of(level), before.of(level));
            solver.add(anyOf(net.drainers.get(place)), -before.of(level), after.of(level));
            net.touchers.get(place).stream().forEach(index -> addChange(index, level, levels));
        }
        List<Integer> greedy = net.takers.get(place).stream()
                .filter(index ->
                        !net.spontaneous.get(index) || !net.driven.get(index).isEmpty())
                .filter(index -> net.transition(index).takes().stream()
                        .anyMatch(take -> take.place() == place && 2L * take.weight() > limits[place]))
                .boxed()
                .toList();
        for (int one = 0; one < greedy.size(); one++) {
            for (int other = 0; other < one; other++) {
                solver.add(-firing[greedy.get(one)], -firing[greedy.get(other)]);
            }
        }
    }

    private void addChange(int index, Test level, List<Test> levels) {
        int place = level.place();
        if (net.transition(index).puts().stream()
                .anyMatch(put -> put.place() == place && put.weight() >= level.threshold())) {
            solver.add(-firing[index], after.of(level));
        }
        if (net.drainers.get(place).get(index)) {
            long needed = level.threshold() - net.effects.get(index).get(place);
            int hadEnough = needed > limits[place]
                    ? -solver.truth
                    : before.of(levels.stream()
                            .filter(own -> own.threshold() <= needed)
                            .toList()
                            .getLast());
            solver.add(anyOf(net.fillers.get(place)), -firing[index], -after.of(level), hadEnough);
        }
    }

    private int addDisturbing(int index, int due) {
        int own = solver.newVariable();
        solver.add(-own, due);
        solver.add(-own, before.of(net.enabling.get(index)));
        solver.add(anyOf(claims.restarting(index)), -own, -after.of(net.enabling.get(index)));
        anyOf(claims.patientRivals(index)).forEach(rival -> solver.add(-own, -rival));
        return own;
    }

    /** Returns those of some events that a step may lose, if it begins in a marking that the invariants allow. It takes none to be kept in that step. */
    List<FlatMode.Handshake> mayLose(List<FlatMode.Handshake> events) {
        Map<FlatMode.Handshake, Integer> doubts = new LinkedHashMap<>();
        for (FlatMode.Handshake event : events) {
            doubts.put(
                    event,
                    solver.join(
                            true,
                            solver.join(false, anyOf(event.drivers()).toArray()),
                            -solver.join(false, anyOf(event.reactions()).toArray())));
        }
        List<FlatMode.Handshake> lost = new ArrayList<>();
        while (!doubts.isEmpty()
                && solver.isSatisfiable(IntList.of(solver.join(false, Ints.toArray(doubts.values()))))) {
            doubts.entrySet().removeIf(doubt -> solver.holds(doubt.getValue()) && lost.add(doubt.getKey()));
        }
        return lost;
    }

    /** Has all further steps keep the events, which are now proved. */
    void keepEvents() {
        solver.add(keeping);
    }

    /** Returns vectors that span the effects of all reachable steps that keep the events. A sender and its receiver mostly have one between them. */
    List<Int2LongMap> effects() {
        if (net.isConcurrent()) {
            return net.effects;
        }
        List<Int2LongMap> effects = new ArrayList<>();
        net.spontaneous.stream().forEach(starter -> effects.addAll(effectsOf(starter)));
        return effects;
    }

    private List<Int2LongMap> effectsOf(int starter) {
        BitSet members = net.withForced(starter);
        List<Int2LongMap> effects = new ArrayList<>();
        int listing = solver.newVariable();
        IntList assumptions = new IntArrayList(new int[] {firing[starter], listing, keeping});
        while (members.cardinality() > 1
                && effects.size() <= MOST_STEPS_OF_A_STARTER
                && solver.isSatisfiable(assumptions)) {
            Int2LongOpenHashMap sum = new Int2LongOpenHashMap();
            members.stream()
                    .filter(index -> solver.holds(firing[index]))
                    .forEach(index -> net.effects.get(index).forEach(sum::addTo));
            sum.values().removeIf((long change) -> change == 0);
            effects.add(sum);
            solver.add(anyOf(members).map(own -> solver.holds(own) ? -own : own), -listing);
        }
        solver.add(-listing);
        return members.cardinality() == 1 || effects.size() > MOST_STEPS_OF_A_STARTER
                ? members.stream().mapToObj(net.effects::get).toList()
                : effects;
    }
}
