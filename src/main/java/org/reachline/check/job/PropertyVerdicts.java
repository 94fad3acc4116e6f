package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.model.Configuration;
import org.reachline.model.Location;
import org.reachline.model.Property;
import org.reachline.model.Switch;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.semantics.warning.Rewording;
import org.reachline.semantics.warning.Warning;

/**
 * Words the verdicts of a complete check on the built-in properties and on the kinds of warning that the model denies.
 * A built-in property has at most one failure in each configuration, and that with the shortest trace comes first.
 *
 * @param shares one for each of the model's configurations
 * @param found a counterexample for each goal that is reported
 */
record PropertyVerdicts(
        ParsedModel parsed, BuiltInProperties properties, List<Share> shares, Map<Goal, Counterexample> found) {
    private static final String STANDSTILL =
            "the line can come to a standstill in %s: it is no deadlock, but whatever switch or anytime transition follows, nothing moves by itself again";
    private static final String TIME_LOCK =
            "time can stop for good in %s: steps without a delay go on for ever, so no timer runs out and what would follow is not checked";

    /** A query takes the place of the properties that these warn of. */
    private static final Set<Allowance> ABOUT_OWN_PROPERTIES =
            Set.of(Allowance.VACUOUS_PROPERTY, Allowance.ABSENT_PLACE, Allowance.ANSWERS_ITSELF);

    /** Leaves out a property that is not known to hold or to fail. */
    List<PropertyResult> judge(
            List<Warning> warnings, List<PropertyResult> lostEvents, List<UndecidedProperty> doubts) {
        Map<Allowance, List<PropertyResult>> failures = new LinkedHashMap<>();
        failures.put(Allowance.NO_STANDSTILL, failuresAt(Goal.Kind.STANDSTILL, Allowance.NO_STANDSTILL, STANDSTILL));
        failures.put(Allowance.KEEP_ALL_LOSES_NOTHING, keepLosses());
        failures.put(Allowance.NO_INVARIANT_DROPPED, droppedInvariants());
        failures.put(Allowance.EVERY_TARGET_ENTERED, unenteredTargets());
        failures.put(Allowance.NO_TIME_LOCK, failuresAt(Goal.Kind.TIME_LOCK, Allowance.NO_TIME_LOCK, TIME_LOCK));
        if (!parsed.requiredEvents().isEmpty()) {
            failures.put(Allowance.NO_EVENT_LOST, inEachConfiguration(Allowance.NO_EVENT_LOST, lostEvents.stream()));
        }
        failures.keySet().removeIf(parsed.findingRules()::allows);
        parsed.findingRules().denied().forEach(kind -> failures.put(kind, denied(kind, warnings)));
        if (parsed.properties().stream().anyMatch(Property::isQuery)) {
            failures.keySet().removeAll(ABOUT_OWN_PROPERTIES);
        }
        doubts.forEach(doubt -> failures.remove(doubt.what(), List.of()));
        return failures.entrySet().stream()
                .map(entry -> PropertyResult.of(entry.getKey().word(), entry.getValue()))
                .toList();
    }

    /** The message has a place for the configuration's name. */
    private List<PropertyResult> failuresAt(Goal.Kind kind, Allowance property, String message) {
        return inEachConfiguration(
                property, nearestFirst(goal -> goal.kind() == kind).map(goal -> {
                    Configuration configuration = configuration(goal.configuration());
                    return failureAt(goal, configuration.location(), message.replace("%s", configuration.name()));
                }));
    }

    private List<PropertyResult> keepLosses() {
        return inEachConfiguration(
                Allowance.KEEP_ALL_LOSES_NOTHING,
                nearestFirst(goal -> properties.lossAt(goal).isPresent()).map(goal -> {
                    Switch change = properties.lossAt(goal).orElseThrow().change();
                    return failureAt(
                            goal,
                            change.location(),
                            "switch %s says 'keep all', but loses the state of an instance whose arguments change; name the instances to keep"
                                    .formatted(change.name()));
                }));
    }

    private List<PropertyResult> droppedInvariants() {
        return inEachConfiguration(
                Allowance.NO_INVARIANT_DROPPED,
                parsed.droppedInvariants().stream()
                        .map(dropped -> PropertyResult.failure(
                                Allowance.NO_INVARIANT_DROPPED.word(),
                                null,
                                dropped.configuration(),
                                dropped.location(),
                                "removing %1$s from %2$s drops the %4$s %3$s, which also names an instance that stays; restate it, or write 'remove %4$s %3$s'"
                                        .formatted(
                                                dropped.instance(),
                                                dropped.configuration(),
                                                dropped.invariant(),
                                                dropped.keyword()))));
    }

    /** A switch from an entered configuration comes first, since the others follow from those. */
    private List<PropertyResult> unenteredTargets() {
        return inEachConfiguration(
                Allowance.EVERY_TARGET_ENTERED,
                parsed.model().switches().stream()
                        .filter(change -> !isEntered(change.target()))
                        .sorted(Comparator.comparing(change -> !isEntered(change.source())))
                        .map(this::neverTaken));
    }

    private PropertyResult neverTaken(Switch change) {
        String target = configuration(change.target()).name();
        String source = configuration(change.source()).name();
        String cause = isEntered(change.source())
                ? "the 'when' of switch %s never holds in %s"
                : "switch %s starts from %s, which is never entered either";
        return PropertyResult.failure(
                Allowance.EVERY_TARGET_ENTERED.word(),
                null,
                target,
                change.location(),
                "configuration " + target + " is never entered, so nothing in it is checked: "
                        + cause.formatted(change.name(), source));
    }

    private List<PropertyResult> denied(Allowance kind, List<Warning> warnings) {
        Rewording rewording = new Rewording(parsed);
        return warnings.stream()
                .filter(warning -> warning.kind().allowance() == kind)
                .flatMap(warning -> warning.subjects().stream()
                        .map(subject ->
                                rewording.about(warning, List.of(subject)).getFirst()))
                .map(warning -> new PropertyResult(
                        kind.word(),
                        false,
                        null,
                        null,
                        null,
                        warning.subjects().getFirst().configuration(),
                        warning.subjects().getFirst().name(),
                        warning.location(),
                        warning.message(),
                        List.of()))
                .toList();
    }

    /** Keeps the first failure in each configuration that does not waive the property. */
    private List<PropertyResult> inEachConfiguration(Allowance property, Stream<PropertyResult> failures) {
        List<PropertyResult> firsts = new ArrayList<>();
        Multimaps.asMap(Multimaps.index(failures.iterator(), failure -> requireNonNull(failure.configuration())))
                .forEach((configuration, all) -> {
                    PropertyResult first = all.getFirst();
                    String others = all.size() == 1 ? "" : " (and " + (all.size() - 1) + " more like this)";
                    if (!parsed.findingRules().allows(property, configuration)) {
                        firsts.add(PropertyResult.failure(
                                first.name(),
                                first.counterexample(),
                                configuration,
                                requireNonNull(first.location()),
                                first.message() + others));
                    }
                });
        return firsts;
    }

    private Stream<Goal> nearestFirst(Predicate<Goal> wanted) {
        return found.keySet().stream()
                .filter(wanted)
                .sorted(Comparator.comparing(found::get, Counterexample.shortestFirst()));
    }

    private PropertyResult failureAt(Goal goal, Location location, String message) {
        Counterexample path = requireNonNull(found.get(goal));
        return PropertyResult.failure(
                requireNonNull(path.property()), path, requireNonNull(path.configuration()), location, message);
    }

    private boolean isEntered(int configuration) {
        return shares.get(configuration).states().signum() > 0;
    }

    private Configuration configuration(int index) {
        return parsed.model().configurations().get(index);
    }
}
