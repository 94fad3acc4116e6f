package org.reachline.check.plan;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.canonical.Hashes;
import org.reachline.model.task.Task;

/**
 * Hashes each basic instance's own net, whatever its names, order and wiring. A task does not tell whether a condition
 * is negated by its reader or by its source, which {@link RewiredModules} makes up for. A hash only serves to tell users which
 * module is new, and to find similar tasks; it never decides an answer.
 */
final class ModuleHashes {
    /** How many arcs away a place or transition takes note of its surroundings. */
    private static final int ROUNDS = 3;

    private ModuleHashes() {}

    /** Returns the hashes by the instances' paths. */
    static Map<String, Long> of(Task task) {
        Map<String, Long> hashes = new LinkedHashMap<>();
        for (Configuration configuration : task.model().configurations()) {
            basicInstances(configuration).forEach(instance -> hashes.put(instance.path(), of(instance, configuration)));
        }
        return hashes;
    }

    /** Returns two hashes for each basic instance: of its net, and of that with the nets whose signals it reads. */
    static List<Long> netsAndWiring(Configuration configuration) {
        List<Instance> instances = basicInstances(configuration);
        long[] byPlace = new long[configuration.places().size()];
        long[] byTransition = new long[configuration.transitions().size()];
        List<Long> hashes = new ArrayList<>();
        for (Instance instance : instances) {
            long net = of(instance, configuration);
            instance.places().forEach(place -> byPlace[place] = net);
            instance.transitions().forEach(transition -> byTransition[transition] = net);
            hashes.add(net);
        }
        for (int index = 0; index < instances.size(); index++) {
            long sources = 0;
            for (int number : instances.get(index).transitions()) {
                Transition transition = configuration.transitions().get(number);
                sources += transition
                        .testedPlaces()
                        .mapToLong(place -> byPlace[place])
                        .sum();
                sources += transition.triggers().stream()
                        .flatMap(List::stream)
                        .mapToLong(driver -> byTransition[driver])
                        .sum();
            }
            hashes.add(Hashes.of(hashes.get(index), sources));
        }
        return hashes;
    }

    static List<Instance> basicInstances(Configuration configuration) {
        List<Instance> basic = new ArrayList<>();
        Deque<Instance> pending = new ArrayDeque<>(configuration.instances());
        while (!pending.isEmpty()) {
            Instance instance = pending.remove();
            pending.addAll(instance.children());
            if (instance.children().isEmpty()) {
                basic.add(instance);
            }
        }
        return basic;
    }

    /** Takes a hash of the text of the guards in place of all that they read of other instances. */
    static long asWritten(Instance instance, Configuration configuration, long guardText) {
        return Hashes.of(
                guardText,
                of(
                        instance,
                        configuration,
                        (guard, places) -> guard.tests()
                                .filter(test -> places.containsKey(test.place()))
                                .mapToLong(test -> of(test, places))
                                .sum()));
    }

    private static long of(Instance instance, Configuration configuration) {
        return of(instance, configuration, ModuleHashes::of);
    }

    private static long of(
            Instance instance, Configuration configuration, ToLongBiFunction<TokenCondition, Int2LongMap> guards) {
        Int2LongOpenHashMap places = new Int2LongOpenHashMap(instance.places().size());
        for (int place : instance.places()) {
            places.put(place, Hashes.of(configuration.places().get(place).tokens()));
        }
        long hash = 0;
        for (int round = 0; round < ROUNDS; round++) {
            Int2LongMap before = places.clone();
            for (int index : instance.transitions()) {
                Transition transition = configuration.transitions().get(index);
                long own = of(transition, before, guards);
                transition.takes().forEach(take -> places.addTo(take.place(), Hashes.of(own, 0)));
                transition.puts().forEach(put -> places.addTo(put.place(), Hashes.of(own, 1)));
                hash += own;
            }
        }
        return hash + places.values().longStream().map(Hashes::of).sum();
    }

    private static long of(
            Transition transition, Int2LongMap places, ToLongBiFunction<TokenCondition, Int2LongMap> guards) {
        long arcs = 0;
        for (Transition.Take take : transition.takes()) {
            arcs += Hashes.of(places.get(take.place()), take.weight(), take.earliest(), take.latest());
        }
        for (Transition.Put put : transition.puts()) {
            arcs += Hashes.of(places.get(put.place()), put.weight());
        }
        for (TokenCondition part : transition.guard()) {
            arcs += guards.applyAsLong(part, places);
        }
        return Hashes.of(
                arcs,
                transition.triggers().size(),
                (transition.needsAllTriggers() ? 1 : 0) + (transition.anytime() ? 2 : 0));
    }

    private static long of(TokenCondition condition, Int2LongMap places) {
        return switch (condition) {
            case Transition.Test test
            when places.containsKey(test.place()) ->
                Hashes.of(places.get(test.place()), test.threshold(), test.atLeast() ? 1 : 0);
            case Transition.Test test -> test.atLeast() ? 1 : Hashes.of(1);
            case TokenCondition.Junction junction ->
                Hashes.of(
                        junction.needsAll() ? 1 : 0,
                        junction.operands().stream()
                                .mapToLong(operand -> of(operand, places))
                                .sum());
        };
    }
}
