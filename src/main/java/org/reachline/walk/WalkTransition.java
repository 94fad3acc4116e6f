package org.reachline.walk;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.model.Transition.Test;

/**
 * A transition in flat arrays, which are quick even before the code is compiled. All configurations that have it share one of these,
 * so that walks through many modes stay in the processor's cache. Nobody changes its arrays.
 */
final class WalkTransition {
    final Take[] takes;
    final Take[] timedTakes;
    final Put[] puts;

    /** Pairs of a place that it touches and the tokens that the place gains. Those that it takes from come first. */
    final int[] changes;

    /** The places that its guard reads, each once. */
    final int[] tested;

    /** Triples of a place and the fewest and most tokens that it may have, and the rest of its guard. */
    private final int[] needs;

    private final TokenCondition[] choices;

    WalkTransition(Transition transition) {
        takes = transition.takes().toArray(new Take[0]);
        timedTakes = transition.takes().stream()
                .filter(take -> take.earliest() > 0 || take.hasDeadline())
                .toArray(Take[]::new);
        puts = transition.puts().toArray(new Put[0]);
        changes = changesOf(takes, puts);
        tested = transition.testedPlaces().distinct().toArray();
        IntArrayList triples = new IntArrayList();
        List<TokenCondition> rest = new ArrayList<>();
        for (Take take : takes) {
            triples.addElements(triples.size(), new int[] {take.place(), take.weight(), Integer.MAX_VALUE});
        }
        for (TokenCondition part : transition.guard()) {
            if (part instanceof Test(int place, int threshold, boolean atLeast) && place != Test.NO_PLACE) {
                int[] triple = {place, atLeast ? threshold : 0, atLeast ? Integer.MAX_VALUE : threshold - 1};
                triples.addElements(triples.size(), triple);
            } else {
                rest.add(part);
            }
        }
        needs = triples.toIntArray();
        choices = rest.toArray(new TokenCondition[0]);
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

    /** Whether a marking has the tokens for it alone, and passes its guard. */
    boolean isEnabled(int[] marking) {
        for (int index = 0; index < needs.length; index += 3) {
            int tokens = marking[needs[index]];
            if (tokens < needs[index + 1] || tokens > needs[index + 2]) {
                return false;
            }
        }
        for (TokenCondition choice : choices) {
            if (!choice.holds(marking)) {
                return false;
            }
        }
        return true;
    }
}
