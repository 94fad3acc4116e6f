package org.reachline.model.language.expansion;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.model.Location;
import org.reachline.model.language.expansion.Configurations.Entry;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.DeclaredName;
import org.reachline.model.language.syntax.Index;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Scope;
import org.reachline.model.language.syntax.Statement;

/** Writes out one switch statement: a switch for each pair of configurations that its two sides mean. */
record SwitchEnds(ExpandedText model, Statement.Switch statement) {
    /**
     * One side, with its names looked up.
     *
     * @param modes those that it names, by a value or after {@code any}
     * @param isOpen whether it has {@code any}
     */
    private record Side(List<String> names, List<Entry> configurations, Set<String> modes, boolean isOpen) {}

    private record Pair(Name source, Name target) {}

    List<Declaration.Switch> writeOut(Scope scope) {
        List<Declaration.Switch> switches = new ArrayList<>();
        for (DeclaredName.Element element : statement.name().elements(scope, statement.length())) {
            Optional<Pair> single = configuration(statement.source(), element.scope())
                    .flatMap(source ->
                            configuration(statement.target(), element.scope()).map(target -> new Pair(source, target)));
            if (single.isPresent() && !statement.bothWays()) {
                model.idleLines.noteSwitch(statement.name().array(), true);
                switches.add(writeOut(element.name(), single.get(), element));
                continue;
            }
            List<Pair> forwards = single.map(List::of).orElseGet(() -> pairs(element));
            model.idleLines.noteSwitch(statement.name().array(), !forwards.isEmpty());
            Map<String, Declaration.Switch> byName = new LinkedHashMap<>();
            for (Pair pair : forwards) {
                add(pair, element, byName);
                if (statement.bothWays()) {
                    add(new Pair(/* source= */ pair.target(), /* target= */ pair.source()), element, byName);
                }
            }
            switches.addAll(byName.values());
        }
        return switches;
    }

    private void add(Pair pair, DeclaredName.Element element, Map<String, Declaration.Switch> byName) {
        Name name = element.name()
                .element(
                        List.of(
                                new Index(pair.source().text(), 0),
                                new Index(pair.target().text(), 1)),
                        element.scope());
        byName.computeIfAbsent(name.text(), _ -> writeOut(name, pair, element));
    }

    /** The guard is read in the source, where the name of each mode stands for the value that the source has. */
    private Declaration.Switch writeOut(Name name, Pair pair, DeclaredName.Element element) {
        Bindings scope = ((Bindings) element.scope())
                .at(model.configurations.siteOf(pair.source().text()));
        Entry source = model.configurations.find(pair.source().text()).orElse(null);
        for (int position = 0; source != null && position < source.modes().size(); position++) {
            String mode = source.modes().get(position);
            if (!mode.isEmpty() && scope.variable(mode).isEmpty()) {
                scope = scope.with(mode, source.element().indices().get(position));
            }
        }
        return statement
                .rest()
                .apply(List.of(name, pair.source(), pair.target()))
                .in(scope);
    }

    /** Returns the name on a side that can only mean one configuration. */
    private Optional<Name> configuration(List<Statement.End> side, Scope scope) {
        if (side.size() > 1 || side.getFirst().any()) {
            return Optional.empty();
        }
        Name name = nameOf(side.getFirst(), scope);
        return model.configurations.matching(name).equals(List.of(name.text())) ? Optional.of(name) : Optional.empty();
    }

    private static Name nameOf(Statement.End end, Scope scope) {
        Name written = end.name().in(scope);
        return end.any()
                ? written
                : scope.variable(written.text())
                        .filter(Index::isNamed)
                        .map(value -> new Name(value.text(), written.location()))
                        .orElse(written);
    }

    /** Within one array, a switch changes only the modes that its target names. */
    private List<Pair> pairs(DeclaredName.Element element) {
        Location location = element.name().location();
        Side from = side(statement.source(), element.scope());
        Side to = side(statement.target(), element.scope());
        boolean withLoops = !from.isOpen() && from.names().equals(to.names());
        boolean toOne = configuration(statement.target(), element.scope()).isPresent();
        ListMultimap<String, Entry> byArray =
                Multimaps.index(to.configurations(), entry -> entry.name().array());
        ListMultimap<List<String>, Entry> byRest = Multimaps.index(to.configurations(), entry -> rest(entry, to));
        List<Pair> pairs = new ArrayList<>();
        for (Entry source : from.configurations()) {
            for (String array : byArray.keySet()) {
                List<Entry> targets = !toOne && array.equals(source.name().array())
                        ? byRest.get(rest(source, to))
                        : byArray.get(array);
                model.budget.spend(1 + targets.size() * statement.length() * (statement.bothWays() ? 2 : 1), location);
                targets.stream()
                        .map(target -> target.name().text())
                        .filter(target ->
                                withLoops || !target.equals(source.name().text()))
                        .forEach(target -> pairs.add(
                                new Pair(new Name(source.name().text(), location), new Name(target, location))));
            }
        }
        return pairs;
    }

    /** Returns the name of its array, and those of its indices that a switch to a side leaves as they are. */
    private static List<String> rest(Entry entry, Side target) {
        List<String> rest = new ArrayList<>(List.of(entry.name().array()));
        for (int position = 0; position < entry.modes().size(); position++) {
            if (!target.modes().contains(entry.modes().get(position))) {
                rest.add(entry.element().indices().get(position).text());
            }
        }
        return rest;
    }

    private Side side(List<Statement.End> ends, Scope scope) {
        // Only the configurations of the narrowest name are tested, so that a switch between two of thousands of modes
        // is cheap.
        Collection<Entry> candidates = model.configurations.all();
        List<Predicate<Entry>> tests = new ArrayList<>();
        List<String> names = new ArrayList<>();
        Set<String> modes = new HashSet<>();
        for (Statement.End end : ends) {
            Name name = nameOf(end, scope);
            names.add(name.text());
            Optional<String> mode = end.any()
                    ? Optional.of(model.types.mode(name))
                    : model.types
                            .modeValue(name)
                            .map(value -> value.type().name().text());
            if (mode.isPresent() && !modes.add(mode.get())) {
                throw name.error(
                        "a side of a switch names each mode once, and this one has '%s' twice".formatted(mode.get()));
            }
            mode.ifPresent(used -> requireConfigurationWith(used, name));
            if (end.any()) {
                tests.add(entry -> entry.modes().contains(name.text()));
            } else {
                Set<String> matching = ImmutableSet.copyOf(existing(name));
                tests.add(entry -> matching.contains(entry.name().text()));
                if (matching.size() < candidates.size()) {
                    candidates = matching.stream()
                            .map(one -> model.configurations.find(one).orElseThrow())
                            .toList();
                }
            }
        }
        model.budget.spend(
                (long) candidates.size() * ends.size(), statement.name().array().location());
        List<Entry> entries = candidates.stream()
                .filter(entry -> tests.stream().allMatch(test -> test.test(entry)))
                .toList();
        return new Side(names, entries, modes, ends.stream().anyMatch(Statement.End::any));
    }

    /** Without this, a forgotten index would leave the mode's values unchecked, and the model would pass with no switch. */
    private void requireConfigurationWith(String mode, Name side) {
        if (!model.configurations.hasMode(mode)) {
            throw side.error("no configuration has the mode '%s'; give it to one, as in 'configuration Line[%s]'"
                    .formatted(mode, mode));
        }
    }

    private List<String> existing(Name name) {
        List<String> matching = model.configurations.matching(name);
        if (matching.contains(name.text())
                && model.configurations.find(name.text()).isEmpty()) {
            throw name.unknown(
                    "configuration or value of a mode",
                    model.configurations.all().stream()
                            .flatMap(entry -> Stream.concat(
                                    Stream.of(entry.name().text()),
                                    entry.element().indices().stream().map(Index::text)))
                            .toList());
        }
        return matching;
    }
}
