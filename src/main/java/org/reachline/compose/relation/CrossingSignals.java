package org.reachline.compose.relation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.semantics.space.ComponentAction;
import org.reachline.semantics.space.Input;
import org.reachline.semantics.space.Literal;

/**
 * The signals that pass between levels when only some transitions matter: whether any of the drivers that an
 * event input has on one level fires, and whether a tested place has enough tokens. It states each local move as a constraint on them.
 */
final class CrossingSignals {
    /** Stands for the value of a condition that no transition reads here. */
    private static final int NOT_READ = -1;

    private final LevelWiring wiring;
    private final Constraints constraints;
    private final BitSet transitions;
    private final Map<List<Integer>, Integer> drivers = new HashMap<>();
    private final Map<Transition.Test, Integer> conditions = new HashMap<>();
    private final List<Integer> lastLevels = new ArrayList<>();
    private final Map<Integer, List<Shown>> shown = new HashMap<>();

    private final ListMultimap<Integer, Integer> raisedBy = ArrayListMultimap.create();
    private final ListMultimap<Integer, Integer> eventsOfLevel = ArrayListMultimap.create();
    private final Map<Input.Event, Integer> events = new HashMap<>();

    private final Map<TokenCondition, Integer> values = new HashMap<>();

    private record Shown(int localPlace, int threshold, int signal) {}

    CrossingSignals(LevelWiring wiring, Constraints constraints, BitSet transitions) {
        this.wiring = wiring;
        this.constraints = constraints;
        this.transitions = transitions;
        transitions.stream()
                .boxed()
                .sorted(Comparator.comparingInt(wiring::levelOfTransition))
                .forEach(this::register);
        drivers.forEach((group, signal) -> {
            group.forEach(driver -> raisedBy.put(driver, signal));
            eventsOfLevel.put(wiring.levelOfTransition(group.getFirst()), signal);
        });
        conditions.forEach((condition, signal) -> {
            int level = wiring.levelOfPlace(condition.place());
            int localPlace = wiring.levels().get(level).places().indexOf(condition.place());
            shown.computeIfAbsent(level, _ -> new ArrayList<>())
                    .add(new Shown(localPlace, condition.threshold(), signal));
        });
    }

    /** Returns the signals that no level below this one sets or reads. */
    BitSet endingAt(int level) {
        BitSet ending = new BitSet();
        IntStream.range(0, lastLevels.size())
                .filter(signal -> lastLevels.get(signal) == level)
                .forEach(ending::set);
        return ending;
    }

    /** Returns what a level's state says about the conditions that others read. */
    int ofState(int level, int value) {
        int constraint = Constraints.TRUE;
        int[] marking = wiring.levels().get(level).state(value).marking();
        for (Shown test : shown.getOrDefault(level, List.of())) {
            constraint = constraints.and(
                    constraint, constraints.signal(test.signal(), marking[test.localPlace()] >= test.threshold()));
        }
        return constraint;
    }

    /** Returns an action's guard, and what it says about the drivers that others follow. */
    int ofAction(int level, ComponentAction action) {
        int constraint = all(level, action.needs());
        for (List<Literal> literals : action.unless()) {
            constraint = constraints.and(constraint, constraints.not(all(level, literals)));
        }
        List<Integer> own = wiring.levels().get(level).component().transitions();
        BitSet raised = new BitSet();
        action.fired().forEach(local -> raisedBy.get(own.get(local)).forEach(raised::set));
        for (int signal : eventsOfLevel.get(level)) {
            constraint = constraints.and(constraint, constraints.signal(signal, raised.get(signal)));
        }
        return constraint;
    }

    /**
     * Returns the conjunction of some literals. They come from one or more transitions' guards; if one of them is a
     * condition that the level does not read here, they belong to a transition that cannot be triggered.
     */
    private int all(int level, List<Literal> literals) {
        int all = Constraints.TRUE;
        for (Literal literal : literals) {
            int holds;
            switch (wiring.levels().get(level).component().inputs().get(literal.input())) {
                case Input.Event event -> holds = events.computeIfAbsent(event, this::occurs);
                case Input.Condition(TokenCondition condition) -> {
                    holds = values.computeIfAbsent(condition, this::valueOf);
                    if (holds == NOT_READ) {
                        return Constraints.FALSE;
                    }
                }
            }
            all = constraints.and(all, literal.holds() ? holds : constraints.not(holds));
        }
        return all;
    }

    private int valueOf(TokenCondition condition) {
        return switch (condition) {
            case Transition.Test test
            when test.place() == Transition.Test.NO_PLACE -> test.mayEverHold() ? Constraints.TRUE : Constraints.FALSE;
            case Transition.Test test -> {
                Integer signal = conditions.get(hasTokens(test));
                yield signal == null ? NOT_READ : constraints.signal(signal, test.atLeast());
            }
            case TokenCondition.Junction junction -> {
                int value = junction.needsAll() ? Constraints.TRUE : Constraints.FALSE;
                for (TokenCondition operand : junction.operands()) {
                    int next = valueOf(operand);
                    if (next == NOT_READ) {
                        yield NOT_READ;
                    }
                    value = junction.needsAll() ? constraints.and(value, next) : constraints.or(value, next);
                }
                yield value;
            }
        };
    }

    /** A test and its opposite share one signal. */
    private static Transition.Test hasTokens(Transition.Test test) {
        return test.atLeast() ? test : test.negated();
    }

    private int occurs(Input.Event event) {
        int occurs = Constraints.FALSE;
        for (List<Integer> group : byLevel(event.drivers())) {
            Integer signal = drivers.get(group);
            if (signal != null) {
                occurs = constraints.or(occurs, constraints.signal(signal, true));
            }
        }
        return occurs;
    }

    /** Groups those of some drivers that matter here by their level, each group ascending. */
    private Collection<List<Integer>> byLevel(List<Integer> all) {
        return all.stream()
                .filter(transitions::get)
                .distinct()
                .sorted()
                .collect(Collectors.groupingBy(wiring::levelOfTransition, TreeMap::new, Collectors.toList()))
                .values();
    }

    private void register(int transition) {
        int reader = wiring.levelOfTransition(transition);
        for (List<Integer> trigger : wiring.transition(transition).neededTriggers()) {
            for (List<Integer> group : byLevel(trigger)) {
                int owner = wiring.levelOfTransition(group.getFirst());
                if (owner != reader) {
                    register(drivers, group, owner, reader);
                }
            }
        }
        for (TokenCondition part : wiring.transition(transition).guard()) {
            // A choice that reads another level is one input, so its tests of the reader's own level are signals too.
            if (part.places().anyMatch(place -> wiring.levelOfPlace(place) != reader)) {
                part.tests()
                        .filter(test -> test.place() != Transition.Test.NO_PLACE)
                        .forEach(test ->
                                register(conditions, hasTokens(test), wiring.levelOfPlace(test.place()), reader));
            }
        }
    }

    private <T> void register(Map<T, Integer> signals, T source, int owner, int reader) {
        int signal = signals.computeIfAbsent(source, _ -> {
            lastLevels.add(owner);
            return lastLevels.size() - 1;
        });
        lastLevels.set(signal, Math.max(lastLevels.get(signal), reader));
    }
}
