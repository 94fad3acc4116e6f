package org.reachline.states.encoding.structure;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.reachline.model.Transition;

/** What a transition does to one place, apart from time: it needs from {@code least} to below {@code below} tokens. */
public record PlaceEffect(int place, long least, long below, long change) {
    /** Returns one effect for each place that a transition touches. A test without a place is left out. */
    public static List<PlaceEffect> of(Transition transition) {
        return of(transition.takes(), transition.puts(), transition.requiredTests());
    }

    static List<PlaceEffect> of(List<Transition.Take> takes, List<Transition.Put> puts, List<Transition.Test> tests) {
        Map<Integer, PlaceEffect> effects = new TreeMap<>();
        takes.forEach(take -> add(effects, take.place(), take.weight(), Long.MAX_VALUE, -take.weight()));
        puts.forEach(put -> add(effects, put.place(), 0, Long.MAX_VALUE, put.weight()));
        for (Transition.Test test : tests) {
            if (test.place() != Transition.Test.NO_PLACE) {
                add(
                        effects,
                        test.place(),
                        test.atLeast() ? test.threshold() : 0,
                        test.atLeast() ? Long.MAX_VALUE : test.threshold(),
                        0);
            }
        }
        return List.copyOf(effects.values());
    }

    public boolean allows(int tokens) {
        return tokens >= least && tokens < below;
    }

    /** Returns the tokens that the place has at least after the transition. */
    public long leastAfter() {
        return least + change;
    }

    private static void add(Map<Integer, PlaceEffect> effects, int place, long least, long below, long change) {
        effects.merge(
                place,
                new PlaceEffect(place, least, below, change),
                (one, other) -> new PlaceEffect(
                        place,
                        Math.max(one.least, other.least),
                        Math.min(one.below, other.below),
                        one.change + other.change));
    }
}
