package org.reachline.check.export;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.text.Allowance;
import org.reachline.model.language.text.RequiredEvent;

/**
 * What a check says of the states that a graph is to mark, by the indexes of their configurations.
 *
 * @param failedProperties the built-in properties that fail or are undecided in each, and are not waived there
 * @param plannedEnds those whose deadlocks are no findings
 * @param fairPaths the claims that make up {@code fair_path_exists}
 */
public record Marks(
        ImmutableSetMultimap<Integer, Allowance> failedProperties,
        Set<Integer> plannedEnds,
        List<RequiredEvent> requiredEvents,
        List<Claim> fairPaths) {
    public static final Marks NONE = new Marks(ImmutableSetMultimap.of(), Set.of(), List.of(), List.of());

    /** The other built-in properties fail by the text, or by what is never reached. */
    private static final Set<Allowance> OF_STATES = EnumSet.of(
            Allowance.NO_STANDSTILL,
            Allowance.NO_TIME_LOCK,
            Allowance.KEEP_ALL_LOSES_NOTHING,
            Allowance.FAIR_PATH_EXISTS,
            Allowance.NO_EVENT_LOST);

    public static Marks of(Result.Complete result, ParsedModel parsed) {
        Map<String, Integer> indexes = new HashMap<>();
        Set<Integer> plannedEnds = new HashSet<>();
        for (ConfigurationResult configuration : result.configurations()) {
            if (configuration.deadlockAllowed()) {
                plannedEnds.add(indexes.size());
            }
            indexes.put(configuration.name(), indexes.size());
        }
        ImmutableSetMultimap.Builder<Integer, Allowance> sought = ImmutableSetMultimap.builder();
        BiConsumer<String, @Nullable String> seek = (name, where) -> Allowance.named(name)
                .filter(OF_STATES::contains)
                .ifPresent(property -> (where == null ? indexes.keySet() : Set.of(where))
                        .stream()
                                .filter(one -> !parsed.findingRules().allows(property, one))
                                .forEach(one -> sought.put(requireNonNull(indexes.get(one)), property)));
        result.propertyFailures().forEach(failure -> seek.accept(failure.name(), failure.configuration()));
        result.undecided().forEach(open -> seek.accept(open.name(), open.configuration()));
        return new Marks(
                sought.build(),
                plannedEnds,
                parsed.requiredEvents(),
                parsed.properties().stream()
                        .filter(property -> property.name().equals(Allowance.FAIR_PATH_EXISTS.word()))
                        .map(Property::claim)
                        .toList());
    }
}
