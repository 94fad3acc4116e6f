package org.reachline.semantics.space;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.reachline.model.Configuration;
import org.reachline.model.Location;
import org.reachline.model.Rules;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.semantics.space.LocalTransition.Trigger;

/** Rewrites some transitions of a configuration in local indexes, and turns what they read outside into inputs. */
final class NetCutter {
    private final Configuration configuration;
    private final List<Integer> places;
    private final List<Integer> transitions;
    private final Map<Integer, Integer> localPlaces;
    private final Map<Integer, Integer> localTransitions;
    private final Map<Input, Integer> inputs;

    /** The lists give the local order. Inputs that are not listed are added as they are met. */
    NetCutter(Configuration configuration, List<Integer> places, List<Integer> transitions, List<Input> inputs) {
        this.configuration = configuration;
        this.places = places;
        this.transitions = transitions;
        this.localPlaces = positions(places);
        this.localTransitions = positions(transitions);
        this.inputs = positions(inputs);
    }

    LocalNet cut(Rules rules) {
        List<Transition> own =
                transitions.stream().map(configuration.transitions()::get).toList();
        List<LocalTransition> local = own.stream().map(this::localize).toList();
        // Arcs never leave an instance, so the other transitions have no say in these clocks.
        long[] stops =
                new Configuration("", configuration.places(), own, List.of(), List.of(), Location.NONE).clockStops();
        return new LocalNet(
                places.stream()
                        .map(place -> configuration.places().get(place).tokens())
                        .toList(),
                places.stream().map(place -> stops[place]).toList(),
                local,
                inputs.size(),
                rules);
    }

    List<Input> inputs() {
        return List.copyOf(inputs.keySet());
    }

    private LocalTransition localize(Transition transition) {
        List<Transition.Take> takes = transition.takes().stream()
                .map(take -> new Transition.Take(own(take.place()), take.weight(), take.earliest(), take.latest()))
                .sorted(Comparator.comparingInt(Transition.Take::place))
                .toList();
        List<Transition.Put> puts = transition.puts().stream()
                .map(put -> new Transition.Put(own(put.place()), put.weight()))
                .sorted(Comparator.comparingInt(Transition.Put::place))
                .toList();
        Set<Transition.Test> tests = new TreeSet<>(Comparator.comparingInt(Transition.Test::place)
                .thenComparingInt(Transition.Test::threshold)
                .thenComparing(Transition.Test::atLeast));
        Set<Literal> conditions = new TreeSet<>(Literal.ORDER);
        for (Transition.Test test : transition.requiredTests()) {
            if (test.place() == Transition.Test.NO_PLACE) {
                tests.add(test);
            } else if (localPlaces.containsKey(test.place())) {
                tests.add(new Transition.Test(own(test.place()), test.threshold(), test.atLeast()));
            } else {
                Input hasTokens = new Input.Condition(test.atLeast() ? test : test.negated());
                conditions.add(new Literal(input(hasTokens), test.atLeast()));
            }
        }
        Set<TokenCondition> choices = new TreeSet<>(Comparator.comparing(TokenCondition::toString));
        for (TokenCondition choice : transition.choices()) {
            if (choice.places().allMatch(localPlaces::containsKey)) {
                choices.add(sorted(choice.renumbered(this::own)));
            } else {
                conditions.add(new Literal(input(new Input.Condition(sorted(choice))), true));
            }
        }
        return new LocalTransition(
                takes,
                puts,
                ImmutableList.copyOf(Iterables.concat(tests, choices)),
                List.copyOf(conditions),
                triggers(transition),
                transition.anytime());
    }

    /** Returns a form that does not depend on the order in which its operands were written. */
    private static TokenCondition sorted(TokenCondition condition) {
        return condition instanceof TokenCondition.Junction junction
                ? new TokenCondition.Junction(
                        junction.needsAll(),
                        junction.operands().stream()
                                .map(NetCutter::sorted)
                                .map(operand -> Map.entry(operand.toString(), operand))
                                .sorted(Map.Entry.comparingByKey())
                                .map(Map.Entry::getValue)
                                .toList())
                : condition;
    }

    private List<Trigger> triggers(Transition transition) {
        return transition.neededTriggers().stream()
                .map(this::trigger)
                .distinct()
                .sorted(Comparator.comparing(Trigger::toString))
                .toList();
    }

    private Trigger trigger(List<Integer> drivers) {
        Set<Integer> inside = new TreeSet<>();
        Set<Integer> outside = new TreeSet<>();
        for (int driver : drivers) {
            Integer local = localTransitions.get(driver);
            if (local == null) {
                outside.add(driver);
            } else {
                inside.add(local);
            }
        }
        int input = outside.isEmpty() ? Trigger.NO_INPUT : input(new Input.Event(List.copyOf(outside)));
        // This list answers contains() by hashing.
        return new Trigger(ImmutableSet.copyOf(inside).asList(), input);
    }

    private int own(int place) {
        return requireNonNull(localPlaces.get(place), "an arc leaves its instance");
    }

    private int input(Input input) {
        return inputs.computeIfAbsent(input, _ -> inputs.size());
    }

    private static <T> Map<T, Integer> positions(List<T> items) {
        Map<T, Integer> positions = Maps.newLinkedHashMapWithExpectedSize(items.size());
        items.forEach(item -> positions.put(item, positions.size()));
        return positions;
    }
}
