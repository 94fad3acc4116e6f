package org.reachline.proof.bottom;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.model.Rules;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.model.Transition.Test;

/** A {@link FlatMode} with its arcs listed from both ends. Immutable: callers change none of its sets. */
final class Net {
    final FlatMode mode;
    final int size;
    final int places;
    final BitSet spontaneous = new BitSet();
    final BitSet anytime = new BitSet();

    /** By place, the transitions that take from it, that have any arc with it, that leave it fuller, and that leave it emptier. */
    final List<BitSet> takers;

    final List<BitSet> touchers;
    final List<BitSet> fillers;
    final List<BitSet> drainers;

    /** By transition, the forced ones that name it as a driver. */
    final List<BitSet> driven;

    /** By transition, the condition that it has its tokens and its guard holds. */
    final List<TokenCondition> enabling = new ArrayList<>();

    /** By transition, what it adds to each place that it changes. */
    final List<Int2LongMap> effects = new ArrayList<>();

    Net(FlatMode mode) {
        this.mode = mode;
        size = mode.transitions().size();
        places = mode.tokens().size();
        takers = sets(places);
        touchers = sets(places);
        fillers = sets(places);
        drainers = sets(places);
        driven = sets(size);
        for (int index = 0; index < size; index++) {
            add(index, mode.transitions().get(index));
        }
    }

    static List<BitSet> sets(int count) {
        return Stream.generate(BitSet::new).limit(count).toList();
    }

    private void add(int index, Transition transition) {
        spontaneous.set(index, transition.spontaneous());
        anytime.set(index, transition.anytime());
        Int2LongOpenHashMap effect = new Int2LongOpenHashMap(2);
        List<TokenCondition> needs = new ArrayList<>(transition.guard());
        for (Take take : transition.takes()) {
            takers.get(take.place()).set(index);
            effect.addTo(take.place(), -take.weight());
            needs.add(new Test(take.place(), take.weight(), true));
        }
        transition.puts().forEach(put -> effect.addTo(put.place(), put.weight()));
        transition.touchedPlaces().forEach(place -> touchers.get(place).set(index));
        effect.values().removeIf((long change) -> change == 0);
        effect.forEach(
                (place, change) -> (change > 0 ? fillers : drainers).get(place).set(index));
        transition.triggers().stream()
                .flatMap(List::stream)
                .forEach(driver -> driven.get(driver).set(index));
        enabling.add(TokenConditions.join(true, needs));
        effects.add(effect);
    }

    Transition transition(int index) {
        return mode.transitions().get(index);
    }

    boolean isConcurrent() {
        return mode.rules().firing() == Rules.Firing.CONCURRENT;
    }

    boolean isNeverLate(int index) {
        return mode.neverLate().get(index);
    }

    /** Returns a transition's arcs that open only after some time. */
    List<Take> delays(int index) {
        return transition(index).takes().stream()
                .filter(take -> take.earliest() > 0)
                .toList();
    }

    /** Whether a transition is feasible whenever it is enabled. */
    boolean isAlwaysOpen(int index) {
        return isNeverLate(index) && delays(index).isEmpty();
    }

    /** Returns a new set of the others that take from a place that a transition takes from. */
    BitSet rivals(int index) {
        BitSet rivals = new BitSet();
        transition(index).takes().forEach(take -> rivals.or(takers.get(take.place())));
        rivals.clear(index);
        return rivals;
    }

    /** Returns all transitions: first some and those that change a condition, then those that they wait for or compete with, and so on. */
    List<Integer> byDistanceFrom(BitSet some, TokenCondition condition) {
        List<Integer> order = new ArrayList<>();
        BitSet layer = (BitSet) some.clone();
        condition.places().mapToObj(touchers::get).forEach(layer::or);
        BitSet left = new BitSet();
        left.set(0, size);
        while (!layer.isEmpty()) {
            int from = order.size();
            layer.stream().forEach(order::add);
            left.andNot(layer);
            for (int index : order.subList(from, order.size())) {
                enabling.get(index).places().mapToObj(touchers::get).forEach(layer::or);
                transition(index).triggers().forEach(drivers -> drivers.forEach(layer::set));
            }
            layer.and(left);
        }
        left.stream().forEach(order::add);
        return order;
    }

    /** Returns a new set of a transition and all that it can force, directly or through others. */
    BitSet withForced(int starter) {
        BitSet all = new BitSet();
        all.set(starter);
        for (int before = 0; before != all.cardinality(); ) {
            before = all.cardinality();
            all.stream().mapToObj(driven::get).toList().forEach(all::or);
        }
        return all;
    }
}
