package org.reachline.compose.layout;

import com.google.common.primitives.Ints;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.compose.diagram.Meter;
import org.reachline.compose.diagram.ValueMap;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Rules;
import org.reachline.model.State;
import org.reachline.semantics.space.Component;
import org.reachline.semantics.space.ComponentAction;
import org.reachline.semantics.space.GrowingSpace;
import org.reachline.semantics.space.SpaceLimitException;
import org.reachline.semantics.space.Spaces;

/** A level for one component. It starts from the stored space if there is one, and accounts for what it adds. */
public final class ComponentLevel implements Level {
    private static final int BYTES_PER_STATE = 120;
    private static final int BYTES_PER_PLACE = Integer.BYTES + Long.BYTES;
    private static final int BYTES_PER_ACTION = 600;
    static final int WORK_PER_NEW_MOVE = 64;
    private static final int MAX_MOVES_LISTED_AGAIN = 32;

    private final Component component;
    private final GrowingSpace space;
    private final TokenCeiling ceiling;
    private final Meter meter;
    private final int reusedStates;
    private final Map<List<Integer>, Integer> valuesByMarking = new HashMap<>();
    private final ValueMap firstWithMarking = new ValueMap(
            value -> valuesByMarking.computeIfAbsent(Ints.asList(state(value).marking()), _ -> value));

    /** Long lists of moves, which take a quarter of the room here that they take in a relation. */
    private final Map<Question, int[]> longLists = new HashMap<>();

    private int chargedStates;
    private int chargedActions;

    private record Question(int value, BitSet possible) {}

    ComponentLevel(Component component, Optional<Spaces.Found> stored, TokenCeiling ceiling, Meter meter) {
        this.ceiling = ceiling;
        this.component = component;
        this.space = stored.map(known -> new GrowingSpace(component, known.space()))
                .orElseGet(() -> new GrowingSpace(component));
        this.meter = meter;
        reusedStates = stored.filter(known -> !known.built())
                .map(known -> known.space().size())
                .orElse(0);
        charge();
    }

    /** Returns a level for the same places and transitions of a net that differs only in its intervals. It has values of its own. */
    public ComponentLevel in(Configuration retimed, Rules rules) {
        Instance all = new Instance("", "", places(), component.transitions(), List.of(), retimed.location());
        return new ComponentLevel(Component.of(retimed, List.of(all), rules), Optional.empty(), ceiling, meter);
    }

    public Component component() {
        return component;
    }

    public ComponentAction action(int number) {
        return space.action(number);
    }

    /** See {@link GrowingSpace#steps}. Neither the set nor the result may be changed. */
    public int[] steps(int value, BitSet possible) {
        for (int tokens : state(value).marking()) {
            ceiling.check(tokens);
        }
        Question question = new Question(value, possible);
        int[] steps = longLists.get(question);
        if (steps == null) {
            steps = space.steps(value, possible);
            charge();
            meter.upkeep(WORK_PER_NEW_MOVE * steps.length / 2);
            if (steps.length > 2 * MAX_MOVES_LISTED_AGAIN) {
                meter.allocate(BYTES_PER_STATE + (long) Integer.BYTES * steps.length);
                longLists.put(question, steps);
            }
        }
        return steps;
    }

    /** See {@link GrowingSpace#tick}. */
    public int[] tick(int value) {
        int[] tick = space.tick(value);
        charge();
        return tick;
    }

    @Override
    public List<Integer> places() {
        return component.places();
    }

    @Override
    public int exploredStates() {
        return space.size() - reusedStates;
    }

    @Override
    public State state(int value) {
        return space.state(value);
    }

    @Override
    public int value(State state) {
        int value = space.number(state);
        charge();
        return value;
    }

    @Override
    public int firstWithMarking(int value) {
        return firstWithMarking.applyAsInt(value);
    }

    @Override
    public int later(int value, long units) {
        int later = space.later(value, units);
        charge();
        return later;
    }

    private void charge() {
        int states = space.size() - chargedStates;
        int actions = space.actionCount() - chargedActions;
        if (states + actions == 0) {
            return;
        }
        if (space.size() > MAX_STATES) {
            throw new SpaceLimitException("a component has too many states");
        }
        chargedStates += states;
        chargedActions += actions;
        meter.allocate(states * (BYTES_PER_STATE + (long) BYTES_PER_PLACE * places().size())
                + (long) BYTES_PER_ACTION * actions);
        meter.spend(WORK_PER_NEW_MOVE * (states + actions));
    }
}
