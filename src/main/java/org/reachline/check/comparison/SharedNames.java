package org.reachline.check.comparison;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.graph.Traverser;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;

/**
 * Ties each name that two models share to its configuration, instance or place, unless it may have been renumbered. That is so if
 * names beside it have come or gone: other configurations, other instances of its module, or other places of its instance.
 */
final class SharedNames {
    private final Set<Siblings> renumbered = new HashSet<>();

    /** The paths of the instances in which some place has another name, and of those in which some place has the same. */
    private final Set<String> withRenamedPlace = new HashSet<>();

    private final Set<String> withSharedPlace = new HashSet<>();

    private record Siblings(String parent, String module) {
        static Siblings of(Instance instance) {
            return new Siblings(instance.path().substring(0, instance.path().lastIndexOf('.') + 1), instance.module());
        }
    }

    private SharedNames(List<Configuration> nets, List<Configuration> others) {
        Multiset<String> own = namesIn(nets);
        Multiset<String> theirs = namesIn(others);
        Predicate<String> shared = name -> own.count(name) == theirs.count(name);
        forEachInstance(Stream.concat(nets.stream(), others.stream()).toList(), (instance, places) -> {
            if (!shared.test(instance.path() + ".")) {
                renumbered.add(Siblings.of(instance));
            }
            places.forEach(place -> (shared.test(place) ? withSharedPlace : withRenamedPlace).add(instance.path()));
        });
    }

    static void label(NamelessForm form, CheckedModel side, CheckedModel other) {
        if (side.names().equals(other.names())) {
            for (Configuration net : side.nets()) {
                int index = side.indexOf(net.name());
                form.label(index, "configuration " + net.name());
                new SharedNames(List.of(net), List.of(other.net(net.name()))).label(form, index, net, net.instances());
            }
        } else {
            SharedNames names = new SharedNames(side.nets(), other.nets());
            side.nets().forEach(net -> names.label(form, side.indexOf(net.name()), net, net.instances()));
        }
    }

    private void label(NamelessForm form, int index, Configuration net, List<Instance> instances) {
        for (Instance instance : instances) {
            if (renumbered.contains(Siblings.of(instance))) {
                continue;
            }
            if (!withRenamedPlace.contains(instance.path())) {
                for (int place : instance.places()) {
                    form.labelPlaces(index, "place " + net.places().get(place).name(), List.of(place));
                }
            } else if (withSharedPlace.contains(instance.path())) {
                form.labelPlaces(index, "instance " + instance.path(), instance.places());
            }
            label(form, index, net, instance.children());
        }
    }

    private static Multiset<String> namesIn(List<Configuration> nets) {
        Multiset<String> names = HashMultiset.create();
        forEachInstance(nets, (instance, places) -> {
            names.add(instance.path() + ".");
            places.forEach(names::add);
        });
        return names;
    }

    /** Visits each instance, with the names of its own places. */
    private static void forEachInstance(List<Configuration> nets, BiConsumer<Instance, Stream<String>> visitor) {
        for (Configuration net : nets) {
            for (Instance instance : Traverser.forTree(Instance::children).breadthFirst(net.instances())) {
                visitor.accept(
                        instance,
                        instance.places().stream()
                                .map(place -> net.places().get(place).name()));
            }
        }
    }
}
