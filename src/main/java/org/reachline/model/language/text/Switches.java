package org.reachline.model.language.text;

import com.google.common.collect.Interner;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.reachline.model.Switch;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Name;

/** Checks and flattens switches, given the tree of every configuration. */
record Switches(
        Namespace<MemberBlock> modules,
        Namespace<InstanceScope> configurations,
        List<Signals> signals,
        LimitedTotal budget,
        Interner<List<Switch.KeptPlace>> keptLists) {
    Switch flatten(Declaration.Switch declared) {
        InstanceScope source = configurations.get(declared.source());
        InstanceScope target = configurations.get(declared.target());
        new Resolver(modules, source.block).formula(declared.guard());
        budget.spend(source.children.size(), declared.name().location());
        List<Switch.KeptPlace> places = new ArrayList<>();
        for (Name instance : keptInstances(declared, source, target)) {
            InstanceScope from = source.child(instance);
            InstanceScope to = target.child(instance);
            boolean keepsClocks = alike(from, to);
            int shift = to.firstPlace - from.firstPlace;
            budget.spend(from.endPlace - from.firstPlace, declared.name().location());
            for (int place = from.firstPlace; place < from.endPlace; place++) {
                boolean runsOn = keepsClocks
                        || (declared.keep().onlyChangedClocks()
                                && from.numbers().hasSameIntervalsAt(place - from.firstPlace, to.numbers()));
                places.add(new Switch.KeptPlace(place, place + shift, runsOn));
            }
        }
        if (declared.keep().all()) {
            budget.spend(restartedPlaces(source, target), declared.name().location());
        }
        return new Switch(
                declared.name().text(),
                configurations.indexOf(declared.source()),
                configurations.indexOf(declared.target()),
                new Formulas(source, signals.get(configurations.indexOf(declared.source()))::output)
                        .flatten(declared.guard()),
                keptLists.intern(List.copyOf(places)),
                declared.keep().all(),
                declared.urgent(),
                false,
                declared.name().location());
    }

    /** Takes a switch as it is declared and as {@link #flatten} has made it. */
    List<UnkeptInstance> unkept(Declaration.Switch declared, Switch change) {
        if (declared.keep().instances().isEmpty()) {
            return List.of();
        }
        InstanceScope target = configurations.get(declared.target());
        Set<String> kept = Set.copyOf(Lists.transform(declared.keep().instances(), Name::text));
        List<UnkeptInstance> unkept = new ArrayList<>();
        for (InstanceScope from : configurations.get(declared.source()).children) {
            if (!kept.contains(from.name.text())
                    && from.firstPlace < from.endPlace
                    && target.block.instances.has(from.name)
                    && keepAllKeeps(declared.keep(), from, target.child(from.name))) {
                budget.spend(from.endPlace - from.firstPlace, declared.name().location());
                unkept.add(new UnkeptInstance(change, from.path(), from.firstPlace, from.endPlace));
            }
        }
        return unkept;
    }

    private static List<Name> keptInstances(Declaration.Switch declared, InstanceScope source, InstanceScope target) {
        if (declared.keep().all()) {
            return source.children.stream()
                    .map(child -> child.name)
                    .filter(name -> target.block.instances.has(name)
                            && keepAllKeeps(declared.keep(), source.child(name), target.child(name)))
                    .toList();
        }
        Namespace<Name> kept = new Namespace<>("instance");
        for (Name name : declared.keep().instances()) {
            kept.declare(name, name);
            InstanceScope from = instanceToKeep(source, name);
            InstanceScope to = instanceToKeep(target, name);
            if (!from.block.equals(to.block)) {
                throw name.error("cannot keep %s: its module differs between %s and %s"
                        .formatted(name, source.name, target.name));
            }
            if (!alike(from, to) && !from.numbers().differsOnlyInIntervals(to.numbers())) {
                throw name.error("cannot keep %s: its %s differ between %s and %s, and change more than its intervals"
                        .formatted(
                                name,
                                from.arguments.equals(to.arguments) ? "constants" : "arguments",
                                source.name,
                                target.name));
            }
        }
        return kept.values();
    }

    /** Counts the places that {@code keep all} passes over for their instance's arguments, which a check watches. */
    private static long restartedPlaces(InstanceScope source, InstanceScope target) {
        return source.children.stream()
                .filter(from -> target.block.instances.has(from.name)
                        && target.child(from.name).block.equals(from.block)
                        && !alike(from, target.child(from.name)))
                .mapToLong(from -> from.endPlace - from.firstPlace)
                .sum();
    }

    private static InstanceScope instanceToKeep(InstanceScope configuration, Name name) {
        if (!configuration.block.instances.has(name)) {
            throw name.error("cannot keep %s: configuration %s has no such instance%s"
                    .formatted(
                            name,
                            configuration.name,
                            Spelling.suggestion(name.text(), configuration.block.instances.names())));
        }
        return configuration.child(name);
    }

    private static boolean keepAllKeeps(Declaration.Keep keep, InstanceScope from, InstanceScope to) {
        return alike(from, to)
                || (keep.onlyChangedClocks()
                        && from.block.equals(to.block)
                        && from.numbers().differsOnlyInIntervals(to.numbers()));
    }

    /** Whether two instances have the same module and arguments, and no constant that is set makes their numbers differ. */
    private static boolean alike(InstanceScope first, InstanceScope second) {
        return first.block.equals(second.block)
                && first.arguments.equals(second.arguments)
                && (first.constants.equals(second.constants)
                        || (first.numbers().differsOnlyInIntervals(second.numbers())
                                && first.numbers().hasSameIntervals(second.numbers())));
    }
}
