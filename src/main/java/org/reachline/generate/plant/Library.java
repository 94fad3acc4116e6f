package org.reachline.generate.plant;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The modules that lines are built from, by name. */
public record Library(SortedMap<String, Equipment> modules) {
    public Library {
        modules = ImmutableSortedMap.copyOfSorted(modules);
    }

    public Equipment get(String name) {
        return requireNonNull(modules.get(name), name);
    }

    /** Returns the module that a composite one instantiates for the given purpose. */
    public Equipment part(Equipment composite, Kind kind) {
        return get(requireNonNull(composite.parts().get(kind)));
    }

    public List<Equipment> select(Pace pace, Predicate<Kind> kinds) {
        return modules.values().stream()
                .filter(module -> module.pace() == pace && kinds.test(module.kind()))
                .toList();
    }

    public List<Stage> stationsOn(List<Stage> route) {
        return route.stream()
                .filter(stage -> get(stage.module()).kind().isStation())
                .toList();
    }

    /** Returns every module that some mode of the line instantiates, at any depth. */
    public List<Equipment> usedBy(Line line) {
        return line.modules().stream()
                .flatMap(name -> Stream.concat(Stream.of(name), get(name).parts().values().stream()))
                .distinct()
                .map(this::get)
                .toList();
    }

    /** Returns this with the module added, in place of the one of the same name. */
    public Library with(Equipment module) {
        SortedMap<String, Equipment> changed = new TreeMap<>(modules);
        changed.put(module.name(), module);
        return new Library(changed);
    }
}
