package org.reachline.property;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.State;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.StateChange;

/** Numbers states, and holds each as its difference from the first of its configuration. Not thread-safe. */
final class ListedStates {
    /** What a listing holds for a state beside its places. */
    private static final int BYTES_OF_A_STATE = 200;

    private final SearchBudget bytes;
    private final Map<Integer, State> bases = new HashMap<>();
    private final List<Entry> entries = new ArrayList<>();
    private final Map<Entry, Integer> numbers = new HashMap<>();

    private record Entry(int configuration, StateChange change) {}

    /** Each byte that it holds costs a unit of the budget. */
    ListedStates(SearchBudget bytes) {
        this.bytes = bytes;
    }

    /** Returns the number of a state, which is the next one if the state is new. */
    int add(State state) {
        bases.putIfAbsent(state.configuration(), state);
        return numbers.computeIfAbsent(entryOf(state), entry -> {
            bytes.spend(BYTES_OF_A_STATE + entry.change().heapBytes());
            entries.add(entry);
            return entries.size() - 1;
        });
    }

    boolean contains(State state) {
        return numbers.containsKey(entryOf(state));
    }

    int numberOf(State listed) {
        return requireNonNull(numbers.get(entryOf(listed)));
    }

    State get(int number) {
        return entries.get(number).change().appliedTo(requireNonNull(bases.get(configuration(number))));
    }

    int configuration(int number) {
        return entries.get(number).configuration();
    }

    int size() {
        return entries.size();
    }

    private Entry entryOf(State state) {
        return new Entry(
                state.configuration(), StateChange.between(bases.getOrDefault(state.configuration(), state), state));
    }
}
