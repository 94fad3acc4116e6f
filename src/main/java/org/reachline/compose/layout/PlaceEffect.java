package org.reachline.compose.layout;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.reachline.model.Transition;

/** What a transition of a plain net does to one place: it needs from {@code least} to below {@code below} tokens. */
public record PlaceEffect(int place, long least, long below, long change) {
    /** Returns one effect for each place that a transition touches. A test without a place is left out. */
    static List<PlaceEffect> of(Transition transition) {
        Map<Integer, PlaceEffect> effects = new TreeMap<>();
        transition.takes().forEach(take -> add(effects, take.place(), take.weight(), Long.MAX_VALUE, -take.weight()));
        transition.puts().forEach(put -> add(effects, put.place(), 0, Long.MAX_VALUE, put.weight()));
        for (Transition.Test test : transition.requiredTests()) {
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
    long leastAfter() {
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
