package org.reachline.walk;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;

/** One configuration with the tables that let a walk look only at what a step has touched. Nobody changes its arrays. */
final class WalkNet {
    final int configuration;
    final IndexedNet indexed;
    final int[] declaredMarking;
    final WalkTransition[] transitions;

    /** For each place, the spontaneous transitions that take from it. */
    final int[][] takers;

    /** For each place, the spontaneous transitions whose guard reads it. */
    final int[][] testers;

    /** For each transition, its index in {@link WalkHabits}. */
    final int[] habits;

    /** Marks the transitions that must come before a timeout: another waits for longer at the place that they first take from. */
    final boolean[] beatsTimeout;

    /** Marks the {@code anytime} transitions that look like an operator's: the line cannot empty their places by itself. */
    final boolean[] operators;

    /** The indexes of the switches that leave it, without those that leave the model. */
    final int[] switches;

    final Formula[] urgentGuards;

    /** The largest value at which one of its clocks stops. */
    final long longestTimer;

    WalkNet(Model model, int configuration, int[] habits, int[] switches, SharedTables shared) {
        this.configuration = configuration;
        this.habits = habits;
        this.switches = Arrays.stream(switches)
                .filter(index -> model.switches().get(index).target() != Switch.OUTSIDE)
                .toArray();
        urgentGuards = Arrays.stream(switches)
                .mapToObj(model.switches()::get)
                .filter(Switch::urgent)
                .map(Switch::guard)
                .toArray(Formula[]::new);
        indexed = new IndexedNet(model.configurations().get(configuration), model.rules());
        declaredMarking = State.declared(model, configuration).marking();
        transitions =
                indexed.configuration().transitions().stream().map(shared::of).toArray(WalkTransition[]::new);
        boolean[] emptiesByItself = new boolean[indexed.placeCount()];
        for (int index = 0; index < habits.length; index++) {
            for (Take take : transitions[index].takes) {
                emptiesByItself[take.place()] |= !indexed.anytime(index);
            }
        }
        operators = new boolean[habits.length];
        for (int index : indexed.spontaneous()) {
            operators[index] = indexed.anytime(index)
                    && Arrays.stream(transitions[index].takes).noneMatch(take -> emptiesByItself[take.place()]);
        }
        takers = byPlace(
                transition ->
                        Arrays.stream(transition.takes).mapToInt(Take::place).toArray(),
                shared);
        testers = byPlace(transition -> transition.tested, shared);
        beatsTimeout = new boolean[habits.length];
        for (int index = 0; index < habits.length; index++) {
            Take first = transitions[index].takes.length == 0 ? null : transitions[index].takes[0];
            beatsTimeout[index] = first != null
                    && !indexed.anytime(index)
                    && !first.hasDeadline()
                    && indexed.stop(first.place()) > first.earliest();
        }
        longestTimer = IntStream.range(0, indexed.placeCount())
                .mapToLong(indexed::stop)
                .max()
                .orElse(0);
    }

    private int[][] byPlace(Function<WalkTransition, int[]> places, SharedTables shared) {
        IntArrayList[] lists = new IntArrayList[indexed.placeCount()];
        Arrays.setAll(lists, _ -> new IntArrayList());
        for (int transition : indexed.spontaneous()) {
            for (int place : places.apply(transitions[transition])) {
                lists[place].add(transition);
            }
        }
        return Arrays.stream(lists).map(shared::of).toArray(int[][]::new);
    }
}
