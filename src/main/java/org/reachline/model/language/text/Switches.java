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
            boolean keepsClocks = alike(from, target.child(instance));
            int shift = target.child(instance).firstPlace - from.firstPlace;
            budget.spend(from.endPlace - from.firstPlace, declared.name().location());
            for (int place = from.firstPlace; place < from.endPlace; place++) {
                places.add(new Switch.KeptPlace(place, place + shift, keepsClocks));
            }
        }
        if (declared.keepsAll()) {
            budget.spend(restartedPlaces(source, target), declared.name().location());
        }
        return new Switch(
                declared.name().text(),
                configurations.indexOf(declared.source()),
                configurations.indexOf(declared.target()),
                new Formulas(source, signals.get(configurations.indexOf(declared.source()))::output)
                        .flatten(declared.guard()),
                keptLists.intern(List.copyOf(places)),
                declared.keepsAll(),
                declared.urgent(),
                false,
                declared.name().location());
    }

    /** Takes a switch as it is declared and as {@link #flatten} has made it. */
    List<UnkeptInstance> unkept(Declaration.Switch declared, Switch change) {
        if (declared.kept().isEmpty()) {
            return List.of();
        }
        InstanceScope target = configurations.get(declared.target());
        Set<String> kept = Set.copyOf(Lists.transform(declared.kept(), Name::text));
        List<UnkeptInstance> unkept = new ArrayList<>();
        for (InstanceScope from : configurations.get(declared.source()).children) {
            if (!kept.contains(from.name.text())
                    && from.firstPlace < from.endPlace
                    && target.block.instances.has(from.name)
                    && alike(from, target.child(from.name))) {
                budget.spend(from.endPlace - from.firstPlace, declared.name().location());
                unkept.add(new UnkeptInstance(change, from.path(), from.firstPlace, from.endPlace));
            }
        }
        return unkept;
    }

    private static List<Name> keptInstances(Declaration.Switch declared, InstanceScope source, InstanceScope target) {
        if (declared.keepsAll()) {
            return source.children.stream()
                    .map(child -> child.name)
                    .filter(name -> target.block.instances.has(name) && alike(source.child(name), target.child(name)))
                    .toList();
        }
        Namespace<Name> kept = new Namespace<>("instance");
        for (Name name : declared.kept()) {
            kept.declare(name, name);
            InstanceScope from = instanceToKeep(source, name);
            InstanceScope to = instanceToKeep(target, name);
            if (!from.block.equals(to.block)) {
                throw name.error("cannot keep %s: its module differs between %s and %s"
                        .formatted(name, source.name, target.name));
            }
            if (!alike(from, to) && !UntimedNumbers.of(from).equals(UntimedNumbers.of(to))) {
                throw name.error(
                        "cannot keep %s: its arguments differ between %s and %s, and change more than its intervals"
                                .formatted(name, source.name, target.name));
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

    private static boolean alike(InstanceScope first, InstanceScope second) {
        return first.block.equals(second.block) && first.arguments.equals(second.arguments);
    }
}
