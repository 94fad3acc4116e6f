package org.reachline.walk;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.model.Transition.Test;
import org.reachline.semantics.step.IndexedNet;

/** One configuration with the tables that let a walk look only at what a step has touched. Nobody changes its arrays. */
final class WalkNet {
    private static final TokenCondition[] NO_CHOICES = {};

    final int configuration;
    final IndexedNet indexed;
    final int[] declaredMarking;
    final Take[][] takes;
    final Put[][] puts;

    /** For each transition, pairs of a place that it touches and the tokens that the place gains. Flat arrays are quick even before the code is compiled. */
    final int[][] changes;

    /** For each transition, triples of a place and the fewest and most tokens that it may have, and the rest of its guard. */
    private final int[][] needs;

    private final TokenCondition[][] choices;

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

    WalkNet(Model model, int configuration, int[] habits, int[] switches) {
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
        takes = new Take[habits.length][];
        puts = new Put[habits.length][];
        changes = new int[habits.length][];
        needs = new int[habits.length][];
        choices = new TokenCondition[habits.length][];
        boolean[] emptiesByItself = new boolean[indexed.placeCount()];
        for (int index = 0; index < habits.length; index++) {
            Transition transition = indexed.transition(index);
            takes[index] = transition.takes().toArray(new Take[0]);
            puts[index] = transition.puts().toArray(new Put[0]);
            changes[index] = changesOf(takes[index], puts[index]);
            noteNeeds(index, transition.guard());
            for (Take take : takes[index]) {
                emptiesByItself[take.place()] |= !transition.anytime();
            }
        }
        operators = new boolean[habits.length];
        for (int index : indexed.spontaneous()) {
            operators[index] = indexed.anytime(index)
                    && Arrays.stream(takes[index]).noneMatch(take -> emptiesByItself[take.place()]);
        }
        takers = byPlace(transition -> transition.takes().stream().mapToInt(Take::place));
        testers = byPlace(transition -> transition.testedPlaces().distinct());
        beatsTimeout = new boolean[habits.length];
        for (int index = 0; index < habits.length; index++) {
            Take first = takes[index].length == 0 ? null : takes[index][0];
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

    private static int[] changesOf(Take[] takes, Put[] puts) {
        Int2IntMap gains = new Int2IntLinkedOpenHashMap(takes.length + puts.length);
        for (Take take : takes) {
            gains.put(take.place(), gains.get(take.place()) - take.weight());
        }
        for (Put put : puts) {
            gains.put(put.place(), gains.get(put.place()) + put.weight());
        }
        IntArrayList pairs = new IntArrayList(2 * gains.size());
        for (Int2IntMap.Entry gain : gains.int2IntEntrySet()) {
            pairs.add(gain.getIntKey());
            pairs.add(gain.getIntValue());
        }
        return pairs.toIntArray();
    }

    private void noteNeeds(int transition, List<TokenCondition> guard) {
        IntArrayList triples = new IntArrayList();
        List<TokenCondition> rest = new ArrayList<>();
        for (Take take : takes[transition]) {
            triples.addElements(triples.size(), new int[] {take.place(), take.weight(), Integer.MAX_VALUE});
        }
        for (TokenCondition part : guard) {
            if (part instanceof Test(int place, int threshold, boolean atLeast) && place != Test.NO_PLACE) {
                int[] triple = {place, atLeast ? threshold : 0, atLeast ? Integer.MAX_VALUE : threshold - 1};
                triples.addElements(triples.size(), triple);
            } else {
                rest.add(part);
            }
        }
        needs[transition] = triples.toIntArray();
        choices[transition] = rest.toArray(NO_CHOICES);
    }

    /** Whether a marking has the tokens for a transition alone, and passes its guard. */
    boolean isEnabled(int transition, int[] marking) {
        int[] own = needs[transition];
        for (int index = 0; index < own.length; index += 3) {
            int tokens = marking[own[index]];
            if (tokens < own[index + 1] || tokens > own[index + 2]) {
                return false;
            }
        }
        for (TokenCondition choice : choices[transition]) {
            if (!choice.holds(marking)) {
                return false;
            }
        }
        return true;
    }

    private int[][] byPlace(Function<Transition, IntStream> places) {
        IntArrayList[] lists = new IntArrayList[indexed.placeCount()];
        Arrays.setAll(lists, _ -> new IntArrayList());
        for (int transition : indexed.spontaneous()) {
            places.apply(indexed.transition(transition)).forEach(place -> lists[place].add(transition));
        }
        return Arrays.stream(lists).map(IntArrayList::toIntArray).toArray(int[][]::new);
    }
}
