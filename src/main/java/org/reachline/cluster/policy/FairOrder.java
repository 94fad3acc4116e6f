package org.reachline.cluster.policy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The order of waiting tasks: shortest first, where a task counts as longer for each that its owner runs or has ahead of
 * it, and as shorter the longer it has waited. So owners take turns, and no task waits for ever.
 */
final class FairOrder {
    /** After this wait a task counts as half as long. */
    private static final double AGEING_MILLIS = 60_000;

    private record Ranked(Grant grant, double weight) {}

    private FairOrder() {}

    /** Returns those of the grants that have no cores, the first in turn first. */
    static List<Grant> ofWaiting(List<Grant> grants) {
        Multiset<String> ahead = HashMultiset.create();
        List<Grant> waiting = new ArrayList<>();
        for (Grant grant : grants) {
            if (grant.cores > 0) {
                ahead.add(grant.demand.owner());
            } else {
                waiting.add(grant);
            }
        }
        waiting.sort(Comparator.comparingDouble(FairOrder::agedMillis));
        List<Ranked> ranked = new ArrayList<>();
        for (Grant grant : waiting) {
            ranked.add(new Ranked(grant, agedMillis(grant) * (1 + ahead.add(grant.demand.owner(), 1))));
        }
        ranked.sort(Comparator.comparingDouble(Ranked::weight));
        return ranked.stream().map(Ranked::grant).toList();
    }

    private static double agedMillis(Grant grant) {
        return grant.remainingMillis / (1 + grant.demand.stateMillis() / AGEING_MILLIS);
    }
}
