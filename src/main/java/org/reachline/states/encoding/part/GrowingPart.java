package org.reachline.states.encoding.part;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.State;
import org.reachline.semantics.space.Component;
import org.reachline.semantics.space.ComponentAction;
import org.reachline.semantics.space.GrowingSpace;
import org.reachline.semantics.space.SpaceLimitException;

/** Numbers a component's local states in an order that depends only on the calls made. One thread uses it at a time. */
final class GrowingPart {
    /** Bounds the entries of the tables of effects, and the places of the states kept. */
    private static final int MAX_CELLS = 1 << 22;

    private static final int[] NO_MOVES = {};

    private final Component component;
    private final GrowingSpace space;
    private final long[] caps;
    private final BitSet allTransitions = new BitSet();
    private final List<int[]> moves = new ArrayList<>();
    private final BitSet actions = new BitSet();
    private final BitSet overCap = new BitSet();

    /** States with more tokens than the cap of a local place are not followed up. */
    GrowingPart(Component component, GrowingSpace space, long[] caps) {
        this.component = component;
        this.space = space;
        this.caps = caps;
        allTransitions.set(0, component.transitions().size());
    }

    /** Returns the configuration's index of each local place. */
    List<Integer> places() {
        return component.places();
    }

    int size() {
        return space.size();
    }

    State state(int number) {
        return space.state(number);
    }

    /** Returns the number of a state, which is added if it is new. */
    int number(State state) {
        return space.number(state);
    }

    /** The state has been followed up. */
    boolean isOverCap(int number) {
        return overCap.get(number);
    }

    /** Whether every state has been followed up. */
    boolean isClosed() {
        return moves.size() == size();
    }

    /** Follows up every state, and returns false if they become too many. */
    boolean close(int maxStates) {
        try {
            while (!isClosed() && fits(maxStates)) {
                followUp(moves.size());
            }
            return fits(maxStates);
        } catch (SpaceLimitException _) {
            return false;
        }
    }

    /** It is closed. */
    Part finish() {
        Map<List<Integer>, char[]> effects = new HashMap<>();
        char[][] tables = new char[actions.length()][];
        actions.stream().forEach(number -> {
            ComponentAction action = space.action(number);
            List<Integer> fired = action.fired().stream()
                    .map(component.transitions()::get)
                    .sorted()
                    .toList();
            tables[number] = effects.computeIfAbsent(fired, _ -> new char[size()]);
        });
        List<State> states = new ArrayList<>();
        for (int state = 0; state < size(); state++) {
            states.add(state(state));
            int[] pairs = moves.get(state);
            for (int index = 0; index < pairs.length; index += 2) {
                int target = pairs[index + 1];
                tables[pairs[index]][state] = isOverCap(target) ? Part.OUTGROWN : (char) target;
            }
        }
        return new Part(Ints.toArray(places()), component.transitions(), states, effects, !overCap.isEmpty());
    }

    private boolean fits(int maxStates) {
        return size() <= maxStates && (long) size() * Math.max(actions.length(), caps.length) <= MAX_CELLS;
    }

    private void followUp(int number) {
        int[] marking = state(number).marking();
        for (int place = 0; place < marking.length; place++) {
            if (marking[place] > caps[place]) {
                overCap.set(number);
            }
        }
        int[] pairs = isOverCap(number) ? NO_MOVES : space.steps(number, allTransitions);
        for (int index = 0; index < pairs.length; index += 2) {
            actions.set(pairs[index]);
        }
        moves.add(pairs);
    }
}
