package org.reachline.cluster.policy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The order of waiting tasks: shortest first, where a task counts as longer for each that its owner runs or has ahead of
 * it, and as shorter the longer it has waited. So owners take turns, and no task waits for ever.
 */
final class FairOrder {
    /** After this wait a task counts as half as long. */
    private static final double AGEING_MILLIS = 60_000;

    private record Ranked(Grant grant, String owner, double weight) implements Comparable<Ranked> {
        @Override
        public int compareTo(Ranked other) {
            return Double.compare(weight, other.weight);
        }
    }

    private FairOrder() {}

    /** Returns those of the grants that have no cores, the first in turn first. */
    static List<Grant> ofWaiting(List<Grant> grants) {
        Multiset<String> ahead = HashMultiset.create();
        List<Ranked> waiting = new ArrayList<>();
        for (Grant grant : grants) {
            if (grant.cores > 0) {
                ahead.add(grant.demand.owner());
            } else {
                waiting.add(new Ranked(grant, grant.demand.owner(), agedMillis(grant)));
            }
        }
        Collections.sort(waiting);
        waiting.replaceAll(one -> new Ranked(one.grant, one.owner, one.weight * (1 + ahead.add(one.owner, 1))));
        Collections.sort(waiting);
        return waiting.stream().map(Ranked::grant).toList();
    }

    private static double agedMillis(Grant grant) {
        return grant.remainingMillis / (1 + grant.demand.stateMillis() / AGEING_MILLIS);
    }
}
