package org.reachline.states.symbolic.loop;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Place;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;

/**
 * A cycle of transitions that runs by itself, such as a PLC's scan or a blinking lamp. Each asks only for the token of the one before it,
 * and perhaps for a guard that holds in the declared marking, such as "not stopped". It goes by a net's structure, so the loop may halt or never be entered.
 *
 * @param transitions in their order, from the one with the longest delay on
 * @param places those that they take from, in the same order
 * @param period the least time of a turn, which is above 0
 */
public record FreeLoop(List<Integer> transitions, List<Integer> places, long period) {
    /** Beside a timer that lasts so long, sets are likely to be zones. */
    public static final long LONG_TIMER = 200;

    /** A loop is short if it turns so often during the longest timer. */
    private static final int LEAST_TURNS_PER_TIMER = 4;

    /** Returns the loops that are short beside the net's longest timer. Only exact ones may have guards: the others with guards are mostly machines' cycles. */
    public static List<FreeLoop> shortOf(IndexedNet net) {
        long longest = longestTimerOf(net);
        return Stream.concat(
                        allOf(net, index -> net.transition(index).guard().isEmpty()).stream(), exactOf(net).stream())
                .distinct()
                .filter(loop -> loop.period * LEAST_TURNS_PER_TIMER <= longest)
                .toList();
    }

    /** Returns the loops of some of a net's transitions. Where several take the same token, the earliest counts. */
    private static List<FreeLoop> allOf(IndexedNet net, IntPredicate eligible) {
        int[] declared =
                net.configuration().places().stream().mapToInt(Place::tokens).toArray();
        int[] free = IntStream.of(net.spontaneous())
                .filter(index -> isFree(net.transition(index), declared) && eligible.test(index))
                .toArray();
        BitSet left = new BitSet();
        IntStream.of(free).forEach(index -> left.set(takeOf(net, index).place()));
        // For each place, the transition that takes its token, and where that goes.
        int[] takers = new int[net.placeCount()];
        int[] next = new int[net.placeCount()];
        Arrays.fill(next, -1);
        for (int index : free) {
            Take take = takeOf(net, index);
            int target = net.transition(index).puts().stream()
                    .mapToInt(Transition.Put::place)
                    .filter(left::get)
                    .findFirst()
                    .orElse(-1);
            if (target >= 0
                    && (next[take.place()] < 0
                            || take.earliest()
                                    < takeOf(net, takers[take.place()]).earliest())) {
                next[take.place()] = target;
                takers[take.place()] = index;
            }
        }
        List<FreeLoop> loops = new ArrayList<>();
        int[] reachedFrom = new int[next.length];
        for (int start = 0; start < next.length; start++) {
            int place = start;
            for (; place >= 0 && reachedFrom[place] == 0; place = next[place]) {
                reachedFrom[place] = start + 1;
            }
            if (place >= 0 && reachedFrom[place] == start + 1) {
                List<Integer> cycle = new ArrayList<>(List.of(takers[place]));
                for (int other = next[place]; other != place; other = next[other]) {
                    cycle.add(takers[other]);
                }
                loops.add(of(net, cycle));
            }
        }
        return loops.stream().filter(loop -> loop.period > 0).toList();
    }

    /** Returns the loops whose transitions all fire at one exact time. */
    public static List<FreeLoop> exactOf(IndexedNet net) {
        return allOf(net, transition -> isExact(net, transition));
    }

    /** Whether its first place is among some marked timed ones, and no other of its places is. */
    public boolean beginsAmong(int[] clocks) {
        return Ints.contains(clocks, places.getFirst())
                && places.stream().skip(1).noneMatch(place -> Ints.contains(clocks, place));
    }

    private static FreeLoop of(IndexedNet net, List<Integer> cycle) {
        int slowest = Collections.max(
                cycle, Comparator.comparingLong(index -> takeOf(net, index).earliest()));
        Collections.rotate(cycle, -cycle.indexOf(slowest));
        return new FreeLoop(
                List.copyOf(cycle),
                cycle.stream().map(index -> takeOf(net, index).place()).toList(),
                cycle.stream().mapToLong(index -> takeOf(net, index).earliest()).sum());
    }

    static long longestTimerOf(IndexedNet net) {
        return IntStream.range(0, net.placeCount()).mapToLong(net::stop).max().orElse(0);
    }

    /** Returns the one arc that a transition of a loop takes from. */
    static Take takeOf(IndexedNet net, int transition) {
        return net.transition(transition).takes().getFirst();
    }

    /** Whether a transition of a loop fires at one exact time. */
    public static boolean isExact(IndexedNet net, int transition) {
        Take take = takeOf(net, transition);
        return !net.lingers(transition) || take.earliest() == take.latest();
    }

    private static boolean isFree(Transition transition, int[] declared) {
        return !transition.anytime()
                && transition.guard().stream().allMatch(part -> part.holds(declared))
                && transition.takes().size() == 1
                && transition.takes().getFirst().weight() == 1;
    }
}
