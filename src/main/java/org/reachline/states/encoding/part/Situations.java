package org.reachline.states.encoding.part;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.reachline.model.State;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.encoding.kernel.ChunkTable;
import org.reachline.states.encoding.kernel.StateBlock;

/**
 * Sorts the states in which a spontaneous transition is feasible into situations, in each of which it starts the same
 * steps. What decides is which of the transitions that it may force are feasible alone, and the tokens that several of
 * them compete for. Immutable.
 */
final class Situations {
    private final boolean contested;
    private final ChunkTable[] tables;
    private final long count;

    Situations(IndexedNet net, PartLayout layout, int starter) {
        ListMultimap<Integer, ToIntFunction<State>> features = ArrayListMultimap.create();
        BitSet cascade = net.cascade(starter);
        for (int forced : cascade.stream().filter(index -> index != starter).toArray()) {
            Permit.of(net.transition(forced), layout)
                    .forEach((part, permit) -> features.put(part, state -> permit.isGranted(state) ? 1 : 0));
            Permit.spanningChoices(net.transition(forced), layout).stream()
                    .flatMap(TokenCondition::tests)
                    .filter(test -> test.place() != Transition.Test.NO_PLACE)
                    .forEach(test -> {
                        TokenCondition local = test.renumbered(layout::local);
                        features.put(layout.partOf(test.place()), state -> local.holds(state.marking()) ? 1 : 0);
                    });
        }
        Map<Integer, Long> demands = contestedDemands(net, layout, cascade);
        demands.forEach((place, demand) -> {
            int local = layout.local(place);
            features.put(layout.partOf(place), state -> (int) Math.min(state.marking()[local], demand));
        });
        contested = !demands.isEmpty();
        List<ChunkTable.Term> terms = new ArrayList<>();
        long product = 1;
        for (int part : features.keySet()) {
            int[] classes = classify(layout.parts().get(part).states(), features.get(part));
            long radix = product;
            terms.add(layout.term(part, 0, state -> classes[state] * radix));
            product = LongMath.saturatedMultiply(product, Ints.max(classes) + 1);
        }
        tables = ChunkTable.ofSummands(terms);
        count = product;
    }

    /** Whether it may start several steps alone. If not, it starts exactly one. */
    boolean contested() {
        return contested;
    }

    /** Returns the number of situations, or {@link Long#MAX_VALUE} if they are too many to tell apart. */
    long count() {
        return count;
    }

    /** Returns the number of a state's situation. */
    long of(StateBlock block, int index) {
        long situation = 0;
        for (ChunkTable table : tables) {
            situation += table.lookUp(block.column(table.slot().word())[index]);
        }
        return situation;
    }

    /** Returns the most that one step can take from each place where a member of the cascade may meet a rival. */
    private static Map<Integer, Long> contestedDemands(IndexedNet net, PartLayout layout, BitSet cascade) {
        Map<Integer, Long> demands = new TreeMap<>();
        cascade.stream().forEach(member -> {
            for (Transition.Take take : net.transition(member).takes()) {
                long rivals = layout.parts().get(layout.ownerOf(member)).transitions().stream()
                        .filter(other -> other != member && (net.concurrent() || cascade.get(other)))
                        .flatMap(other -> net.transition(other).takes().stream())
                        .filter(other -> other.place() == take.place())
                        .mapToLong(Transition.Take::weight)
                        .sum();
                if (rivals > 0) {
                    demands.put(take.place(), rivals + take.weight());
                }
            }
        });
        return demands;
    }

    private static int[] classify(List<State> states, List<ToIntFunction<State>> features) {
        int[] classes = new int[states.size()];
        for (ToIntFunction<State> feature : features) {
            Map<Long, Integer> refined = new HashMap<>();
            for (int state = 0; state < classes.length; state++) {
                long key = (long) feature.applyAsInt(states.get(state)) * Part.MAX_STATES + classes[state];
                classes[state] = refined.computeIfAbsent(key, _ -> refined.size());
            }
        }
        return classes;
    }
}
