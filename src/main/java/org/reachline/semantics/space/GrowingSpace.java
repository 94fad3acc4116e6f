package org.reachline.semantics.space;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.reachline.model.Rules;
import org.reachline.model.State;
import org.reachline.model.Transition;

/**
 * A component's space that numbers states and lists moves only when asked, for components that are huge or unbounded
 * alone, and for states that a switch carries in. It is never published unless completed. Not thread-safe.
 */
public final class GrowingSpace {
    private static final int[] NO_MOVES = {};
    /** The heap that states may take before the caller hears of them, and can account for it. */
    private static final long MOST_UNCOUNTED_BYTES = 64 << 20;

    private final LocalNet net;
    private final List<Integer> driversFirst;
    private final List<State> states;
    private final List<ComponentAction> actions;
    private final List<int[]> storedMoves;
    private final Map<State, Integer> stateNumbers = new HashMap<>();
    private final Map<ComponentAction, Integer> actionNumbers = new HashMap<>();

    /** Starts with the declared state alone, as number 0. */
    public GrowingSpace(Component component) {
        this(component, new Space(List.of(component.net().declared()), List.of(), List.of()));
    }

    /** Starts with the component's complete space, whose numbers it keeps. */
    public GrowingSpace(Component component, Space known) {
        net = component.net();
        driversFirst = net.driversFirst();
        states = new ArrayList<>(known.states());
        actions = new ArrayList<>(known.actions());
        storedMoves = known.moves();
    }

    public int size() {
        return states.size();
    }

    public State state(int number) {
        return states.get(number);
    }

    public int actionCount() {
        return actions.size();
    }

    public ComponentAction action(int number) {
        return actions.get(number);
    }

    /** Returns the number of a local state, which is added if it is new. */
    public int number(State state) {
        return intern(state, states, stateNumbers);
    }

    /**
     * Returns a state's steps as pairs of an action and a target.
     *
     * @param possible the local transitions that may fire; the caller knows the others to be neither chosen nor
     *     triggered
     * @throws SpaceLimitException if there are too many
     */
    public int[] steps(int number, BitSet possible) {
        if (number < storedMoves.size()) {
            return stored(number, action -> action.kind() != ComponentAction.Kind.WAIT && within(action, possible));
        }
        State state = states.get(number);
        List<Integer> candidates = new ArrayList<>();
        for (int index : driversFirst) {
            if (possible.get(index) && net.transitions().get(index).enabled(state)) {
                candidates.add(index);
            }
        }
        List<ComponentAction> found = new ActionSearch(net, state, candidates).actions();
        if (areTooLarge(found.size())) {
            throw new SpaceLimitException("a component has too many moves in one state");
        }
        int[] moves = new int[2 * found.size()];
        for (int index = 0; index < found.size(); index++) {
            moves[2 * index] = intern(found.get(index), actions, actionNumbers);
            moves[2 * index + 1] = number(net.fire(state, found.get(index).fired()));
        }
        return moves;
    }

    /** Returns a state's tick as an action and a target, or no pair if a transition is due whatever the inputs. */
    public int[] tick(int number) {
        if (number < storedMoves.size()) {
            return stored(number, action -> action.kind() == ComponentAction.Kind.WAIT);
        }
        State state = states.get(number);
        boolean windows = net.rules().timing() == Rules.Timing.WINDOWS;
        List<List<Literal>> due = new ArrayList<>();
        for (LocalTransition transition : net.transitions()) {
            if (transition.spontaneous()
                    && !transition.anytime()
                    && transition.enabled(state)
                    && !(windows && Transition.Take.mayLinger(transition.takes(), state))) {
                due.add(transition.conditions());
            }
        }
        return ComponentAction.of(ComponentAction.Kind.WAIT, List.of(), List.of(), due)
                .map(action -> new int[] {intern(action, actions, actionNumbers), later(number, 1)})
                .orElse(NO_MOVES);
    }

    /** Returns the state after a wait, whether or not a transition is due. */
    public int later(int number, long units) {
        return number(net.later(states.get(number), units));
    }

    /** Lists every state and move, or throws {@link SpaceLimitException} past either limit. */
    Space complete(int maxStates, long maxMoves, IntConsumer progress) {
        BitSet all = new BitSet();
        all.set(0, net.transitions().size());
        List<int[]> moves = new ArrayList<>();
        long moveCount = 0;
        for (int number = 0; number < states.size(); number++) {
            moves.add(Ints.concat(steps(number, all), tick(number)));
            moveCount += moves.getLast().length / 2;
            progress.accept(moves.getLast().length / 2);
            if (states.size() > maxStates || moveCount > maxMoves || areTooLarge(states.size())) {
                throw new SpaceLimitException("a component is too large alone");
            }
        }
        return new Space(List.copyOf(states), List.copyOf(actions), List.copyOf(moves));
    }

    private boolean areTooLarge(int count) {
        return count * State.heapBytes(states.getFirst().marking().length) > MOST_UNCOUNTED_BYTES;
    }

    private int[] stored(int number, Predicate<ComponentAction> wanted) {
        int[] all = storedMoves.get(number);
        int[] moves = new int[all.length];
        int length = 0;
        for (int index = 0; index < all.length; index += 2) {
            if (wanted.test(actions.get(all[index]))) {
                moves[length++] = all[index];
                moves[length++] = all[index + 1];
            }
        }
        return Arrays.copyOf(moves, length);
    }

    private static boolean within(ComponentAction action, BitSet possible) {
        for (int transition : action.fired()) {
            if (!possible.get(transition)) {
                return false;
            }
        }
        return true;
    }

    /** Indexes the items that came with a stored space only when the first look-up needs them. */
    private static <T> int intern(T item, List<T> items, Map<T, Integer> numbers) {
        while (numbers.size() < items.size()) {
            numbers.put(items.get(numbers.size()), numbers.size());
        }
        Integer known = numbers.putIfAbsent(item, items.size());
        if (known != null) {
            return known;
        }
        items.add(item);
        return items.size() - 1;
    }
}
