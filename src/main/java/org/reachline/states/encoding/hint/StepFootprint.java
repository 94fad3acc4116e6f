package org.reachline.states.encoding.hint;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.model.Transition;
import org.reachline.semantics.step.IndexedNet;

/** What the steps that one spontaneous transition starts may read and change, place by place. Immutable. */
public final class StepFootprint {
    private final SortedMap<Integer, Use> uses = new TreeMap<>();
    private final boolean alone;

    /**
     * One place's part in the steps. If {@code exact}, they need from {@code least} to {@code most} tokens there and
     * add {@code change}, and nothing else about the place matters.
     */
    public record Use(boolean writes, boolean exact, long least, long most, long change) {
        private static final long UNLIMITED = 1L << 40;

        Use and(Use other) {
            return new Use(
                    writes || other.writes,
                    exact,
                    Math.max(least, other.least),
                    Math.min(most, other.most),
                    change + other.change);
        }

        /**
         * Whether, as far as this place goes, this step followed by {@code next} can always be swapped.
         *
         * @param bothEnabled whether {@code next} is known to be enabled before this step too
         */
        boolean swapsWith(Use next, boolean bothEnabled) {
            if (!exact || !next.exact) {
                return !writes && !next.writes;
            }
            long fewest = Math.max(least, next.least - change);
            long largest = Math.min(most, next.most - change);
            if (bothEnabled) {
                fewest = Math.max(fewest, next.least);
                largest = Math.min(largest, next.most);
            }
            return next.allows(fewest, largest) && allows(fewest + next.change, largest + next.change);
        }

        private boolean allows(long fewest, long largest) {
            return fewest >= least && (most == UNLIMITED || largest <= most);
        }
    }

    public StepFootprint(IndexedNet net, int starter) {
        // A set of bits for each transition would take the square of their number.
        int[] cascade = net.followers(starter).length == 0
                ? new int[] {starter}
                : net.cascade(starter).stream().toArray();
        // Whether a choice holds is no matter of one place, so no use of such a transition is exact.
        alone = cascade.length == 1 && net.transition(starter).choices().isEmpty();
        for (int index : cascade) {
            Transition transition = net.transition(index);
            for (Transition.Take take : transition.takes()) {
                add(take.place(), new Use(true, alone, take.weight(), Use.UNLIMITED, -take.weight()));
            }
            for (Transition.Put put : transition.puts()) {
                add(put.place(), new Use(true, alone, 0, Use.UNLIMITED, put.weight()));
            }
            for (Transition.Test test : transition.tests().toList()) {
                if (test.place() != Transition.Test.NO_PLACE) {
                    long least = test.atLeast() ? test.threshold() : 0;
                    long most = test.atLeast() ? Use.UNLIMITED : test.threshold() - 1;
                    add(test.place(), new Use(false, alone, least, most, 0));
                }
            }
        }
    }

    /** Returns the use of each place that the steps touch. */
    public SortedMap<Integer, Use> uses() {
        return Collections.unmodifiableSortedMap(uses);
    }

    /** Returns a fresh map of the places that the steps may change, with the tokens added where a use is exact. */
    public Map<Integer, Long> changes() {
        Map<Integer, Long> changes = new TreeMap<>();
        uses.forEach((place, use) -> {
            if (use.exact() ? use.change() != 0 : use.writes()) {
                changes.put(place, use.change());
            }
        });
        return changes;
    }

    /** Whether its only step does nothing but add its {@link #changes()}. */
    boolean firesAlone() {
        return alone;
    }

    private void add(int place, Use use) {
        uses.merge(place, use, Use::and);
    }
}
