package org.reachline.model;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.StateFormula.Fires;

/**
 * Where a claim is judged, and which paths count for it.
 *
 * <p>A <i>local</i> claim belongs to one configuration. Its formulas see no switches, so it needs no more of the graph than
 * the configurations that {@code keep} joins to that one.
 *
 * @param presence for each configuration, whether it has the property; empty if the claim is about the whole graph
 * @param progressing a path does not count if in the end it only switches in no time. A {@code leads to} needs no such rule.
 */
public record ClaimScope(List<Presence> presence, Fairness fairness, boolean progressing) {
    /** All paths of the whole graph. */
    public static final ClaimScope WHOLE_GRAPH = new ClaimScope(List.of(), Fairness.NONE);

    /** What a configuration has to do with a local claim. */
    public enum Presence {
        ABSENT,
        /** It has the same property, so a wait can go on there. Another claim judges it. */
        SHARED,
        JUDGED
    }

    /** Drops the assumptions about transitions that the claim cannot meet, so that they do not change its key. */
    public ClaimScope {
        presence = List.copyOf(presence);
        if (!fairness.isEmpty() && presence.contains(Presence.ABSENT)) {
            fairness = fairness.select(covered(presence));
        }
    }

    public ClaimScope(List<Presence> presence, Fairness fairness) {
        this(presence, fairness, false);
    }

    public List<Fires> fair() {
        return fairness.fair();
    }

    public List<Fires> rare() {
        return fairness.rare();
    }

    public boolean isLocal() {
        return !presence.isEmpty();
    }

    /** Whether it may leave out any path. */
    public boolean hasFairness() {
        return !fairness.isEmpty() || progressing;
    }

    /** Whether the claim's paths can pass through a configuration. */
    public boolean covers(int configuration) {
        return !isLocal() || presence.get(configuration) != Presence.ABSENT;
    }

    /** Whether the claim is about the states of a configuration. */
    public boolean judges(int configuration) {
        return !isLocal() || presence.get(configuration) == Presence.JUDGED;
    }

    public ClaimScope withoutFairness() {
        return new ClaimScope(presence, Fairness.NONE);
    }

    /** Leaves fairness out unless it bears on a formula, so that it does not change the key of a claim about that. */
    public ClaimScope bearingOn(StateFormula formula) {
        return hasFairness() && formula.parts().noneMatch(StateFormula.AllUntil.class::isInstance)
                ? withoutFairness()
                : this;
    }

    /** Returns the same local scope for the claim about one more configuration. */
    public ClaimScope judging(int configuration) {
        List<Presence> changed = new ArrayList<>(presence);
        changed.set(configuration, Presence.JUDGED);
        return new ClaimScope(changed, fairness, progressing);
    }

    /** Returns a scope that is equal for the claims of one property in all configurations that have it. */
    public ClaimScope judgingAll() {
        return new ClaimScope(
                presence.stream()
                        .map(own -> own == Presence.SHARED ? Presence.JUDGED : own)
                        .toList(),
                fairness,
                progressing);
    }

    /** Returns the same scope for a model that has only these configurations, in this order. */
    public ClaimScope select(List<Integer> configurations) {
        return new ClaimScope(
                isLocal() ? configurations.stream().map(presence::get).toList() : presence,
                fairness.select(configurations),
                progressing);
    }

    private static List<Integer> covered(List<Presence> presence) {
        return IntStream.range(0, presence.size())
                .mapToObj(index -> presence.get(index) == Presence.ABSENT ? Fairness.NOWHERE : index)
                .toList();
    }
}
