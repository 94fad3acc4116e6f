package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.language.text.Assumption;

/**
 * Finds the {@code fair} and {@code rare} lines and the waivers of local properties that a revision adds. A module's old line is
 * not new just because a new configuration or instance has it too.
 */
final class NewAssumptions {
    private final CheckedModel old;
    private final CheckedModel revised;
    private final Set<Assumption> before;
    private final Map<String, Map<String, Instance>> oldInstances = new HashMap<>();
    private final Map<String, Map<String, Instance>> revisedInstances = new HashMap<>();

    private NewAssumptions(CheckedModel old, CheckedModel revised) {
        this.old = old;
        this.revised = revised;
        before = Set.copyOf(old.parsed.assumptions());
    }

    static List<Assumption> between(CheckedModel old, CheckedModel revised) {
        return revised.parsed.assumptions().stream()
                .filter(new NewAssumptions(old, revised)::isNew)
                .toList();
    }

    private boolean isNew(Assumption assumption) {
        if (before.contains(assumption) || before.contains(new Assumption(assumption.line(), null))) {
            return false;
        }
        String where = assumption.configuration();
        return where == null || !comesWithItsModule(assumption, where);
    }

    private boolean comesWithItsModule(Assumption assumption, String where) {
        Configuration net = revised.net(where);
        Map<String, Instance> instances = revisedInstances.computeIfAbsent(where, _ -> byPath(net));
        Optional<Instance> owner = ownerByOldLine(assumption, instances);
        Optional<String> forerunner = Stream.iterate(where, name -> name != null, revised.parsed.bases()::get)
                .filter(old::has)
                .findFirst();
        if (owner.isEmpty() || forerunner.isEmpty()) {
            return owner.isPresent();
        }
        if (before.contains(new Assumption(assumption.line(), forerunner.get()))) {
            return true;
        }
        // A line about a forced transition also rules out paths of its drivers, which may be old.
        return !oldInstances
                        .computeIfAbsent(forerunner.get(), name -> byPath(old.net(name)))
                        .containsKey(owner.get().path())
                && net.transitions().stream()
                        .anyMatch(one -> one.spontaneous() && one.name().equals(assumption.path()));
    }

    /** Returns the instance on the line's path whose module had that line in the old model. */
    private Optional<Instance> ownerByOldLine(Assumption assumption, Map<String, Instance> instances) {
        String path = assumption.path();
        for (int dot = path.indexOf('.'); dot >= 0; dot = path.indexOf('.', dot + 1)) {
            Instance instance = instances.get(path.substring(0, dot));
            String line = assumption.keyword() + " " + path.substring(dot + 1);
            if (instance != null
                    && old.text.demands().assumptions(instance.module()).contains(line)) {
                return Optional.of(instance);
            }
        }
        return Optional.empty();
    }

    private static Map<String, Instance> byPath(Configuration net) {
        return Maps.uniqueIndex(Traverser.forTree(Instance::children).breadthFirst(net.instances()), Instance::path);
    }
}
