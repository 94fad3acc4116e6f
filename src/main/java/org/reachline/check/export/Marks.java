package org.reachline.check.export;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.model.language.text.Allowance;

/**
 * What a check says of the states that a graph is to mark, by the indexes of their configurations.
 *
 * @param failedProperties the built-in properties that fail or are undecided in each, and are not waived there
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
        ImmutableSetMultimap.Builder<Integer, Allowance> sought = ImmutableSetMultimap.builder();
        result.propertyFailures()
                .filter(failure -> failure.counterexample() != null
                        && !failure.counterexample().concernsClaim())
                .forEach(failure -> sought.put(
                        requireNonNull(indexes.get(failure.configuration())),
                        Allowance.named(failure.name()).orElseThrow()));
        for (Undecided open : result.undecided()) {
            Integer index = indexes.get(open.configuration());
            if (index != null) {
                Allowance.named(open.name()).ifPresent(property -> sought.put(index, property));
            }
        }
        return new Marks(sought.build(), plannedEnds);
    }
}
