package org.reachline.check.export;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.model.language.text.Allowance;

/**
 * What a check says of the states that a graph is to mark, by the indexes of their configurations.
 *
 * @param failedProperties the built-in properties that fail in each, and are not waived there
 * @param plannedEnds those whose deadlocks are no findings
 */
public record Marks(ImmutableSetMultimap<Integer, Allowance> failedProperties, Set<Integer> plannedEnds) {
    public static final Marks NONE = new Marks(ImmutableSetMultimap.of(), Set.of());

    public static Marks of(Result.Complete result) {
        Map<String, Integer> indexes = new HashMap<>();
        Set<Integer> plannedEnds = new HashSet<>();
        for (ConfigurationResult configuration : result.configurations()) {
            if (configuration.deadlockAllowed()) {
                plannedEnds.add(indexes.size());
            }
            indexes.put(configuration.name(), indexes.size());
        }
        return new Marks(
                result.propertyFailures()
                        .filter(failure -> failure.counterexample() != null
                                && !failure.counterexample().concernsClaim())
                        .collect(ImmutableSetMultimap.toImmutableSetMultimap(
                                failure -> requireNonNull(indexes.get(failure.configuration())),
                                failure -> Allowance.named(failure.name()).orElseThrow())),
                plannedEnds);
    }
}
