package org.reachline.model.language.text;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Configuration;
import org.reachline.model.Transition;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;

/**
 * What a valid model's text says, without its comments, layout and order.
 *
 * @param blocks the modules and configurations, by their keyword and name
 * @param outside the switches, settings, constants and properties
 * @param allowLines the lines that allow something in a configuration, by those two names
 */
public record Definitions(
        Map<Title, Definition> blocks,
        Definition outside,
        ModuleDemands demands,
        SetMultimap<List<String>, String> allowLines) {
    /** Modules and configurations have a namespace each. */
    public record Title(String keyword, String name) {}

    /** Makes the writer of one block's members. */
    private interface Writers {
        MemberText of(Table<String, String, String> renames, @Nullable ClockUnit unit);
    }

    public static Definitions of(List<Declaration> declarations) {
        Constants constants = new Constants();
        Iterables.filter(declarations, Declaration.Constant.class).forEach(constants::declare);
        constants.resolve();
        Constants ofModules = constants.forModules(Iterables.filter(declarations, Declaration.Configuration.class));
        ClockUnit modelUnit = Streams.stream(Iterables.filter(declarations, Declaration.Unit.class))
                .map(Declaration.Unit::unit)
                .findFirst()
                .orElse(null);
        PathRenames paths = new PathRenames(declarations);
        Map<Title, Definition> blocks = new LinkedHashMap<>();
        Map<String, Constants> inConfigurations = new HashMap<>();
        LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);
        for (Declaration declaration : declarations) {
            if (declaration instanceof Declaration.ModuleType(Name name, List<Member> members)) {
                blocks.put(
                        new Title("module", name.text()),
                        block(
                                members,
                                null,
                                modelUnit,
                                (renames, unit) -> new MemberText(
                                        members,
                                        ofModules,
                                        renames.row(name.text()),
                                        paths.inModule(name.text(), renames),
                                        unit)));
            } else if (declaration instanceof Declaration.Configuration(Name name, Name base, List<Member> members)) {
                Constants own = constants.in((Declaration.Configuration) declaration, budget);
                inConfigurations.put(name.text(), own);
                blocks.put(
                        new Title("configuration", name.text()),
                        block(
                                members,
                                base,
                                modelUnit,
                                (renames, unit) -> new MemberText(
                                        members, own, Map.of(), paths.inConfiguration(name.text(), renames), unit)));
            }
        }
        return new Definitions(
                blocks,
                new Definition(
                        List.of(),
                        renames -> outside(declarations, constants, inConfigurations, paths, renames, null),
                        renames -> outside(declarations, constants, inConfigurations, paths, renames, modelUnit)),
                new ModuleDemands(Iterables.filter(declarations, Declaration.ModuleType.class), ofModules),
                allowLines(declarations));
    }

    private static SetMultimap<List<String>, String> allowLines(List<Declaration> declarations) {
        SetMultimap<List<String>, String> lines = HashMultimap.create();
        for (Declaration.Allow allow : Iterables.filter(declarations, Declaration.Allow.class)) {
            if (allow.configuration() != null) {
                lines.put(List.of(allow.name().text(), allow.configuration().text()), allow.text());
            }
        }
        return lines;
    }

    private static Map<String, String> outside(
            List<Declaration> declarations,
            Constants constants,
            Map<String, Constants> inConfigurations,
            PathRenames paths,
            Table<String, String, String> renames,
            @Nullable ClockUnit unit) {
        MemberText text = new MemberText(List.of(), constants, Map.of(), paths.atTopLevel(renames), unit);
        Map<String, String> outside = new LinkedHashMap<>();
        for (Declaration declaration : declarations) {
            switch (declaration) {
                case Declaration.Switch change ->
                    outside.put(
                            "switch " + change.name().text(),
                            describe(
                                    change,
                                    new MemberText(
                                            List.of(),
                                            inConfigurations.getOrDefault(
                                                    change.source().text(), constants),
                                            Map.of(),
                                            paths.inConfiguration(
                                                    change.source().text(), renames),
                                            unit)));
                case Declaration.Setting(Name keyword, Name value) -> outside.put(keyword.text(), " " + value.text());
                case Declaration.Constant constant ->
                    outside.put("constant " + constant.name().text(), " = " + text.quantity(constant.value()));
                case Declaration.Allow allow -> outside.put(allow.text(), "");
                case Declaration.Deny(Name name) -> outside.put("deny " + name.text(), "");
                case Declaration.Property property ->
                    outside.put("property " + property.name().text(), " : " + text.property(property));
                case Declaration.Fairness line ->
                    outside.put(text.of(new Member.LocalFairness(line)).getKey(), "");
                case Declaration.Unit(ClockUnit stated) -> outside.put("unit", " " + stated);
                case Declaration.ModuleType _, Declaration.Configuration _ -> {}
            }
        }
        return outside;
    }

    /** Takes a PNML net as one module. */
    public static Definitions ofNet(Configuration net) {
        Map<String, String> statements = new LinkedHashMap<>();
        net.places().forEach(place -> statements.put("place " + place.name(), " = " + place.tokens()));
        IntFunction<String> place = index -> net.places().get(index).name();
        for (Transition transition : net.transitions()) {
            Stream<String> takes =
                    transition.takes().stream().map(take -> take.weight() + " * " + place.apply(take.place()));
            Stream<String> puts =
                    transition.puts().stream().map(put -> put.weight() + " * " + place.apply(put.place()));
            Stream<String> tests = transition
                    .tests()
                    .map(test -> " when " + place.apply(test.place()) + (test.atLeast() ? " >= " : " < ")
                            + test.threshold());
            statements.put(
                    "transition " + transition.name(),
                    " : " + takes.sorted().collect(joining(" + ")) + " -> "
                            + puts.sorted().collect(joining(" + "))
                            + tests.sorted().collect(joining()));
        }
        Title title = new Title("module", net.instances().getFirst().module());
        return new Definitions(
                Map.of(title, new Definition(List.of(), _ -> statements)),
                Definition.ABSENT,
                new ModuleDemands(List.of(), new Constants()),
                ImmutableSetMultimap.of());
    }

    private static Definition block(
            List<Member> members, @Nullable Name base, @Nullable ClockUnit unit, Writers writers) {
        List<String> localNames = members.stream()
                .filter(member -> member instanceof Member.Parameter
                        || member instanceof Member.Place
                        || member instanceof Member.Transition)
                .map(member -> ((Member.Named) member).name().text())
                .toList();
        return new Definition(
                localNames,
                renames -> statements(members, base, writers.of(renames, null)),
                renames -> statements(members, base, writers.of(renames, unit)));
    }

    private static Map<String, String> statements(List<Member> members, @Nullable Name base, MemberText text) {
        Map<String, String> statements = new LinkedHashMap<>();
        if (base != null) {
            statements.put("extends", " " + base.text());
        }
        int parameters = 0;
        for (Member member : members) {
            Map.Entry<String, String> statement = text.of(member);
            statements.put(
                    statement.getKey(),
                    member instanceof Member.Parameter ? " at position " + ++parameters : statement.getValue());
        }
        return statements;
    }

    private static String describe(Declaration.Switch change, MemberText text) {
        String guard = text.formula(change.guard());
        String kept = change.keep().all()
                ? "all"
                : change.keep().instances().stream().map(Name::text).sorted().collect(joining(", "));
        return (change.urgent() ? " (urgent)" : "") + " : " + change.source().text() + " -> "
                + change.target().text()
                + (guard.isEmpty() ? "" : " when " + guard)
                + (kept.isEmpty() ? "" : " keep " + kept)
                + (change.keep().onlyChangedClocks() ? " restarting changed clocks" : "");
    }
}
