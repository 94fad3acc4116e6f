package org.reachline.semantics.warning;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.semantics.warning.Warning.Subject;

/**
 * Finds, from the text alone, where a property is blind because a configuration calls an instance by another name. A place that
 * a configuration lacks reads 0, which is mostly meant. So an instance counts as the same under another name only if no
 * configuration has both. Not thread-safe.
 */
final class AbsentPlaces {
    private final List<Configuration> nets;
    private final Model model;

    /** For each configuration, the basic instance of each place and transition, by its path. */
    private final List<Map<String, Instance>> owners = new ArrayList<>();

    /** For each configuration, the paths of its basic instances, by module. */
    private final List<SetMultimap<String, String>> instances = new ArrayList<>();

    /** The configurations that have a basic instance, by its path. */
    private final SetMultimap<String, Integer> homes = HashMultimap.create();

    AbsentPlaces(Model model) {
        this.model = model;
        nets = model.configurations();
        for (Configuration net : nets) {
            Map<String, Instance> byPlace = new HashMap<>();
            SetMultimap<String, String> byModule = HashMultimap.create();
            for (Instance instance : Traverser.forTree(Instance::children).breadthFirst(net.instances())) {
                instance.places()
                        .forEach(place -> byPlace.put(net.places().get(place).name(), instance));
                instance.transitions()
                        .forEach(own -> byPlace.put(net.transitions().get(own).name(), instance));
                if (instance.children().isEmpty()) {
                    byModule.put(instance.module(), instance.path());
                    homes.put(instance.path(), owners.size());
                }
            }
            owners.add(byPlace);
            instances.add(byModule);
        }
    }

    /** Returns a warning for each of the accepted configurations in which a property of the whole graph is blind. */
    List<Warning> of(Property property, IntPredicate judged) {
        if (property.claim().scope().isLocal()) {
            return List.of();
        }
        PropertyPlaces places = new PropertyPlaces(model, property);
        SetMultimap<String, Instance> read = HashMultimap.create();
        for (int index = 0; index < nets.size(); index++) {
            Map<String, Instance> own = owners.get(index);
            places.in(index).forEach(place -> read.put(place, own.get(place)));
        }
        Set<String> all = new TreeSet<>(read.keySet());
        Set<String> readInstances =
                Set.copyOf(read.values().stream().map(Instance::path).toList());
        List<Warning> warnings = new ArrayList<>();
        for (int index = 0; index < nets.size(); index++) {
            Set<String> present = owners.get(index).keySet();
            if (judged.test(index) && !Collections.disjoint(present, all)) {
                Map<String, String> standIns = new LinkedHashMap<>();
                Set<String> absent = Sets.difference(all, present);
                for (String place : absent) {
                    standIn(read.get(place), index, readInstances).ifPresent(other -> standIns.put(place, other));
                }
                if (!standIns.isEmpty() && standIns.size() == absent.size()) {
                    warnings.add(warning(property, nets.get(index).name(), standIns));
                }
            }
        }
        return warnings;
    }

    /** Returns an instance of a configuration that may be one of some others under another name, unless such a one is read too. */
    private Optional<String> standIn(Set<Instance> missing, int configuration, Set<String> read) {
        List<String> candidates = missing.stream()
                .flatMap(instance -> instances.get(configuration).get(instance.module()).stream()
                        .filter(other -> Collections.disjoint(homes.get(other), homes.get(instance.path()))))
                .sorted()
                .toList();
        return Collections.disjoint(read, candidates) ? candidates.stream().findFirst() : Optional.empty();
    }

    private static Warning warning(Property property, String configuration, Map<String, String> standIns) {
        return new Warning(
                Warning.Kind.ABSENT_PLACE,
                property.location(),
                "property %s reads 0 for %s in %s; it may be meant to read %s there, which has the same module"
                        .formatted(
                                property.name(),
                                Phrases.list(standIns.keySet(), "and"),
                                configuration,
                                Phrases.list(new TreeSet<>(standIns.values()), "and")),
                List.of(new Subject(property.name(), configuration)));
    }
}
