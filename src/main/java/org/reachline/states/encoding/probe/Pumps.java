package org.reachline.states.encoding.probe;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.step.SuccessorLister;

/**
 * Recognises paths that can be repeated for ever, each time with more tokens. Immutable.
 *
 * <p>Each place has a threshold from which on more tokens change nothing: it covers all that the transitions can take
 * at once, every test, and every guard of a switch, and it keeps the place marked, so that its clock runs. If a path
 * ends in its first state plus a surplus, and the places that carry the surplus stay at or above their thresholds all
 * along, then the same edges leave the last state, with the same waits, and add the surplus again.
 */
final class Pumps {
    private static final long NEVER = Long.MAX_VALUE;

    private final Nets nets;
    private final long[][] thresholds;

    Pumps(Nets nets) {
        this.nets = nets;
        thresholds = new long[nets.size()][];
        Arrays.setAll(thresholds, this::findThresholds);
    }

    /** Returns a hash that is equal for states that differ only above thresholds. */
    long likeness(State state) {
        long[] limits = thresholds[state.configuration()];
        long hash = state.configuration();
        for (int place = 0; place < limits.length; place++) {
            long value = Math.min(state.marking()[place], limits[place]) + (state.clocks()[place] << Integer.SIZE);
            hash = Long.rotateLeft((hash + value) * 0x9E3779B97F4A7C15L, 29);
        }
        return hash;
    }

    /** Whether the last state is the first plus a surplus of tokens. */
    static boolean covers(State first, State last) {
        if (first.configuration() != last.configuration()) {
            return false;
        }
        for (int place = 0; place < first.marking().length; place++) {
            if (last.marking()[place] < first.marking()[place]) {
                return false;
            }
        }
        return Arrays.equals(first.clocks(), last.clocks()) && !Arrays.equals(first.marking(), last.marking());
    }

    /** Returns a place that repeating the path fills without end, if any. The path's end {@link #covers} its start. */
    OptionalInt pumpedPlace(State first, List<SuccessorLister.Edge> path) {
        int[] last = path.getLast().target().marking();
        SortedMap<Integer, Integer> surplus = new TreeMap<>();
        for (int place = 0; place < last.length; place++) {
            if (last[place] > first.marking()[place]) {
                surplus.put(place, last[place] - first.marking()[place]);
            }
        }
        Map<Integer, Integer> carried = surplus;
        State state = first;
        for (SuccessorLister.Edge edge : path) {
            for (int place : carried.keySet()) {
                if (state.marking()[place] < thresholds[state.configuration()][place]) {
                    return OptionalInt.empty();
                }
            }
            carried = edge.via() == SuccessorLister.Edge.STEP ? carried : carry(carried, nets.switchAt(edge.via()));
            state = edge.target();
        }
        return carried.equals(surplus) ? OptionalInt.of(surplus.firstKey()) : OptionalInt.empty();
    }

    private static Map<Integer, Integer> carry(Map<Integer, Integer> surplus, Switch declaration) {
        Map<Integer, Integer> carried = new HashMap<>();
        for (Switch.KeptPlace place : declaration.kept()) {
            Integer tokens = surplus.get(place.source());
            if (tokens != null) {
                carried.put(place.target(), tokens);
            }
        }
        return carried;
    }

    private long[] findThresholds(int configuration) {
        IndexedNet net = nets.get(configuration);
        long[] limits = new long[net.placeCount()];
        List<Transition> transitions = net.configuration().transitions();
        for (Transition transition : transitions) {
            for (Transition.Take take : transition.takes()) {
                long known = limits[take.place()];
                limits[take.place()] = net.plain() ? Math.max(known, take.weight()) : known + take.weight();
            }
        }
        for (Transition transition : transitions) {
            transition
                    .tests()
                    .filter(test -> test.place() != Transition.Test.NO_PLACE)
                    .forEach(test -> limits[test.place()] = Math.max(limits[test.place()], test.threshold()));
        }
        for (int index : nets.switchesFrom(configuration)) {
            if (nets.switchAt(index).target() != Switch.OUTSIDE
                    || nets.switchAt(index).urgent()) {
                nets.switchAt(index).guard().comparisons().forEach(comparison -> {
                    raise(limits, comparison.left(), comparison.right());
                    raise(limits, comparison.right(), comparison.left());
                });
            }
        }
        return limits;
    }

    private static void raise(long[] limits, Formula.Sum side, Formula.Sum opposite) {
        long decisive = opposite.places().isEmpty() ? opposite.constant() - side.constant() + 1 : NEVER;
        side.places().forEach(place -> limits[place] = Math.max(limits[place], decisive));
    }
}
