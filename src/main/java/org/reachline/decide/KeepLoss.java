package org.reachline.decide;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.UnkeptInstance;

/**
 * What a {@code keep all} switch may lose: the state of the instances that it does not keep only because they have other
 * arguments in its target. They start again from their declared marking.
 *
 * @param restarted those top-level instances of the switch's source that have places
 * @param harmless holds in the markings where the switch is closed, or those instances have their declared marking
 */
public record KeepLoss(Switch change, List<Instance> restarted, Formula harmless) {
    /** The property that fails if a reachable marking is not harmless. */
    public static final String PROPERTY = Allowance.KEEP_ALL_LOSES_NOTHING.word();

    /** Returns what the switches of a model may lose, in their order. */
    public static List<KeepLoss> in(Model model) {
        List<KeepLoss> losses = new ArrayList<>();
        Map<Integer, Map<String, String>> modules = new HashMap<>();
        for (Switch change : model.switches()) {
            if (change.keepsAll()) {
                Map<String, String> inTarget =
                        modules.computeIfAbsent(change.target(), target -> modulesByPath(model, target));
                of(change, model.configurations().get(change.source()), inTarget)
                        .ifPresent(losses::add);
            }
        }
        return losses;
    }

    public boolean occursIn(State state) {
        return change.source() == state.configuration() && !harmless.holds(state.marking());
    }

    /** Returns the places of the restarted instances. */
    public Stream<Integer> places() {
        return restarted.stream().flatMap(KeepLoss::placesOf);
    }

    private static Optional<KeepLoss> of(Switch change, Configuration source, Map<String, String> modulesInTarget) {
        BitSet kept = new BitSet();
        change.kept().forEach(place -> kept.set(place.source()));
        List<Instance> restarted = source.instances().stream()
                .filter(instance -> instance.declaredModule().equals(modulesInTarget.get(instance.path())))
                .filter(instance -> placesOf(instance).anyMatch(place -> !kept.get(place)))
                .toList();
        if (restarted.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new KeepLoss(
                change, restarted, harmless(change, source, restarted.stream().flatMap(KeepLoss::placesOf))));
    }

    /** Returns the formula that holds where an instance's switch is closed, or the instance has its declared marking. */
    public static Formula harmless(Model model, UnkeptInstance instance) {
        return harmless(
                instance.change(),
                model.configurations().get(instance.change().source()),
                IntStream.range(instance.firstPlace(), instance.endPlace()).boxed());
    }

    /** Returns the formula that holds where a switch is closed, or some places of its source have their declared tokens. */
    public static Formula harmless(Switch change, Configuration source, Stream<Integer> places) {
        List<Formula> asDeclared = places.<Formula>map(place -> new Formula.Comparison(
                        new Formula.Sum(List.of(place), 0),
                        Formula.Relation.EQUAL,
                        new Formula.Sum(List.of(), source.places().get(place).tokens())))
                .toList();
        return new Formula.Or(List.of(new Formula.Not(change.guard()), new Formula.And(asDeclared)));
    }

    private static Map<String, String> modulesByPath(Model model, int configuration) {
        return model.configurations().get(configuration).instances().stream()
                .collect(Collectors.toMap(Instance::path, Instance::declaredModule));
    }

    /** Returns the places of an instance and of all inside it. */
    public static Stream<Integer> placesOf(Instance instance) {
        return Stream.concat(
                instance.places().stream(), instance.children().stream().flatMap(KeepLoss::placesOf));
    }
}
