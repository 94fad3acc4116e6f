package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.hash.HashCode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.ConfigurationVerdict;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.InstancePaths;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.Switch;
import org.reachline.model.language.ControllerSettings;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.Assumption;
import org.reachline.model.language.text.Definitions;
import org.reachline.semantics.warning.Warning;

/** One side of a comparison: a valid model with its result. Not thread-safe. */
final class CheckedModel {
    final Sources sources;
    final ParsedModel parsed;
    final Definitions text;
    final Result result;
    /** By the names of their modules. */
    final Map<String, ControllerSettings> controllers;

    private final Supplier<CheckedModel> outline;
    private final Map<String, Integer> indexes = new LinkedHashMap<>();
    private final Map<Integer, NetDigests> digests = new HashMap<>();
    private final ListMultimap<String, Assumption> assumptions;
    private final Map<String, AssumedNet> assumed = new HashMap<>();
    private final Supplier<ObligationSet> obligations;
    private final Supplier<Map<String, Switch>> switches =
            Suppliers.memoize(() -> Maps.uniqueIndex(model().switches(), Switch::name));
    private final Supplier<Map<String, PropertyResult>> verdicts = Suppliers.memoize(() -> properties().stream()
            .filter(one -> Allowance.named(one.name()).isEmpty())
            .collect(Collectors.toMap(PropertyResult::title, one -> one, (first, _) -> first)));

    CheckedModel(Sources sources, Result result) {
        this(sources, ModelReader.parse(sources), result, null);
    }

    /** @param whole the model of which this is the outline, if it is one */
    private CheckedModel(Sources sources, ParsedModel parsed, Result result, @Nullable CheckedModel whole) {
        this.sources = sources;
        this.parsed = parsed;
        this.result = result;
        text = whole == null ? ModelReader.definitions(sources) : whole.text;
        controllers = whole == null ? ControllerSettings.in(sources) : Map.of();
        outline = Suppliers.memoize(() ->
                controllers.isEmpty() ? this : new CheckedModel(sources, ModelReader.outline(sources), result, this));
        obligations = whole == null ? Suppliers.memoize(() -> Obligations.of(this)) : whole.obligations;
        assumptions = Multimaps.index(
                parsed.assumptions(), line -> Objects.requireNonNullElse(line.configuration(), Obligation.EVERYWHERE));
        nets().forEach(net -> indexes.put(net.name(), indexes.size()));
    }

    /** Returns the model in which formulas are compared. It has the same configurations and switches, but of a controller only the names. */
    CheckedModel outline() {
        return outline.get();
    }

    /** Returns a digest of the {@code when} of a switch. */
    HashCode guardOf(Switch change) {
        return outline()
                .digests(change.source())
                .of(requireNonNull(outline().switches.get().get(change.name())).guard());
    }

    /** Whether it is a controller without a plant. Its unit then follows from its timers, and its environment takes no time. */
    boolean isControllerAlone() {
        return controllers.values().stream().anyMatch(ControllerSettings::isAlone);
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
        return nets().stream().flatMap(InstancePaths::in).map(Instance::module).collect(Collectors.toSet());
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

    /** Whether its check has come to the point of giving a verdict on each requirement, or listing it as undecided. */
    boolean isJudged() {
        return result instanceof Result.Judged;
    }

    boolean knowsWhatIsEntered() {
        return result instanceof Result.Judged judged
                && judged.configurations().stream().allMatch(row -> row.surelyEntered() || row.neverEntered());
    }

    /** Without a verdict, only the initial configuration is sure to be entered. */
    Set<String> surelyEntered() {
        return result instanceof Result.Judged judged
                ? judged.entered()
                : Set.of(nets().get(model().initial()).name());
    }

    /** Without a verdict, any configuration may be entered. */
    Set<String> perhapsEntered() {
        return result instanceof Result.Judged judged
                ? judged.configurations().stream()
                        .filter(row -> !row.neverEntered())
                        .map(ConfigurationVerdict::name)
                        .collect(ImmutableSet.toImmutableSet())
                : indexes.keySet();
    }

    List<PropertyResult> properties() {
        return result instanceof Result.Judged judged ? judged.properties() : List.of();
    }

    /** Is empty for one of the model's own properties that is undecided, or whose configuration is not entered. */
    Optional<PropertyResult> verdictOn(Property property) {
        return Optional.ofNullable(verdicts.get().get(property.title()));
    }

    /** Whether a verdict comes from a count, which measures every time that has a bound. A proof may stand in for it even in a complete result. */
    boolean hasMeasured(PropertyResult verdict) {
        return result instanceof Result.Complete && verdict.provedBy() == null && verdict.atMost() == null;
    }

    /** Returns the model without those of its own properties that its check could not decide, since no further one could. */
    ParsedModel decidedPart() {
        Set<String> undecided = Set.copyOf(undecidedNames());
        return parsed.withProperties(property -> !undecided.contains(property.title()));
    }

    List<String> undecidedNames() {
        return result instanceof Result.Judged judged ? judged.undecidedNames() : List.of();
    }

    List<Warning> warnings() {
        return result instanceof Result.Judged judged ? judged.warnings() : List.of();
    }
}
