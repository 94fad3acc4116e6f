package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.check.Result;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.language.text.Assumption;
import org.reachline.model.language.text.Definitions;
import org.reachline.semantics.warning.Warning;

/** One side of a comparison: a valid model with its result. Not thread-safe. */
final class CheckedModel {
    final ParsedModel parsed;
    final Definitions text;
    final Result result;
    private final Map<String, Integer> indexes = new LinkedHashMap<>();
    private final ListMultimap<Integer, Switch> switches = ArrayListMultimap.create();
    private final Map<Integer, NetDigests> digests = new HashMap<>();
    private final Supplier<Influences> influences = Suppliers.memoize(() -> new Influences(this, nets()::get));
    private final ListMultimap<String, Assumption> assumptions;
    private final Map<String, AssumedNet> assumed = new HashMap<>();
    private final Supplier<ObligationSet> obligations = Suppliers.memoize(() -> Obligations.of(this));
    private final Supplier<Set<String>> cycling = Suppliers.memoize(() -> warnings().stream()
            .filter(warning -> warning.kind() == Warning.Kind.ZERO_TIME_CYCLE)
            .flatMap(warning -> warning.subjects().stream())
            .flatMap(subject -> Stream.ofNullable(subject.configuration()))
            .collect(Collectors.toSet()));
    private final Supplier<Set<String>> still = Suppliers.memoize(this::withoutEdges);

    CheckedModel(Sources sources, Result result) {
        parsed = ModelReader.parse(sources);
        text = ModelReader.definitions(sources);
        this.result = result;
        assumptions = Multimaps.index(
                parsed.assumptions(), line -> Objects.requireNonNullElse(line.configuration(), Obligation.EVERYWHERE));
        nets().forEach(net -> indexes.put(net.name(), indexes.size()));
        for (Switch change : model().switches()) {
            IntStream.of(change.source(), change.target()).distinct().forEach(end -> switches.put(end, change));
        }
    }

    Model model() {
        return parsed.model();
    }

    List<Configuration> nets() {
        return model().configurations();
    }

    /** Returns those of the configurations, in their order. */
    Set<String> names() {
        return indexes.keySet();
    }

    /** Returns the switches from and to a configuration. */
    List<Switch> switchesAt(int configuration) {
        return switches.get(configuration);
    }

    Stream<Switch> switchesFrom(int configuration) {
        return switchesAt(configuration).stream().filter(change -> change.source() == configuration);
    }

    Stream<Switch> urgentFrom(int configuration) {
        return switchesFrom(configuration).filter(Switch::urgent);
    }

    /** Returns the full paths of what the switches from a configuration read. */
    Stream<String> guardPlaces(int configuration) {
        return switchesFrom(configuration)
                .flatMap(change -> change.guard().places())
                .distinct()
                .map(place -> nets().get(configuration).places().get(place).name());
    }

    /** Returns the full paths of what the urgent switches from a configuration keep. */
    Stream<String> keptAtOnce(int configuration) {
        return urgentFrom(configuration)
                .flatMap(change -> change.kept().stream())
                .map(kept ->
                        nets().get(configuration).places().get(kept.source()).name())
                .distinct();
    }

    Stream<Switch> switchesTo(int configuration) {
        return switchesAt(configuration).stream().filter(change -> change.target() == configuration);
    }

    /** Returns a configuration with all that some switches join to it, in either direction and through any others. */
    Set<Integer> joinedTo(int configuration, Predicate<Switch> joins) {
        return ImmutableSet.copyOf(Traverser.<Integer>forGraph(index -> switchesAt(index).stream()
                        .filter(joins)
                        .flatMap(change -> Stream.of(change.source(), change.target()))
                        .toList())
                .breadthFirst(configuration));
    }

    Influences influences() {
        return influences.get();
    }

    NetDigests digests(int configuration) {
        return digests.computeIfAbsent(configuration, index -> new NetDigests(nets().get(index), index));
    }

    AssumedNet assumed(String configuration) {
        return assumed.computeIfAbsent(
                configuration,
                name -> new AssumedNet(
                        net(name),
                        Stream.of(Obligation.EVERYWHERE, name)
                                .flatMap(where -> assumptions.get(where).stream())
                                .toList()));
    }

    ObligationSet obligations() {
        return obligations.get();
    }

    Set<String> usedModules() {
        return nets().stream()
                .flatMap(net ->
                        Streams.stream(Traverser.forTree(Instance::children).breadthFirst(net.instances())))
                .map(Instance::module)
                .collect(Collectors.toSet());
    }

    boolean has(String configuration) {
        return indexes.containsKey(configuration);
    }

    int indexOf(String configuration) {
        return requireNonNull(indexes.get(configuration));
    }

    Configuration net(String configuration) {
        return nets().get(indexOf(configuration));
    }

    boolean isComplete() {
        return result instanceof Result.Complete;
    }

    /** Without a verdict, only the initial configuration is sure to be entered. */
    Set<String> surelyEntered() {
        return result instanceof Result.Complete complete
                ? complete.entered()
                : Set.of(nets().get(model().initial()).name());
    }

    /** Without a verdict, any configuration may be entered. */
    Set<String> perhapsEntered() {
        return isComplete() ? surelyEntered() : indexes.keySet();
    }

    boolean mayMove(String configuration) {
        return !still.get().contains(configuration);
    }

    boolean mayCycleInNoTime(String configuration) {
        return cycling.get().contains(configuration);
    }

    private Set<String> withoutEdges() {
        return result instanceof Result.Complete complete
                ? complete.configurations().stream()
                        .filter(row -> BigInteger.ZERO.equals(row.edges()))
                        .map(row -> row.name())
                        .collect(Collectors.toSet())
                : Set.of();
    }

    List<Warning> warnings() {
        return result instanceof Result.Complete complete ? complete.warnings() : List.of();
    }
}
