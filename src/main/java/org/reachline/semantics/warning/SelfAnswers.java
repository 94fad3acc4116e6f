package org.reachline.semantics.warning;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.ReactionNames;
import org.reachline.model.StateFormula.Fires;

/**
 * Finds the warning {@code answers_itself}, from the text alone. A transition on both sides of a {@code leads to} ends in no time
 * the wait that it begins, unless the two sides are the same. So the wait that it was meant to begin is never measured.
 */
final class SelfAnswers {
    private SelfAnswers() {}

    /** Returns at most one for each name of a property, about the configurations that a test accepts. */
    static List<Warning> of(Model model, List<Property> properties, IntPredicate configurations) {
        Map<String, Warning> byName = new LinkedHashMap<>();
        for (Property property : properties) {
            if (!byName.containsKey(property.name())
                    && property.claim() instanceof Claim.LeadsTo leads
                    && leads.trigger() instanceof Fires triggers) {
                leads.endingSteps()
                        .flatMap(responses -> IntStream.range(
                                        0, model.configurations().size())
                                .filter(index -> leads.scope().judges(index) && configurations.test(index))
                                .boxed()
                                .flatMap(index -> onBothSides(model, index, triggers, responses))
                                .findFirst())
                        .ifPresent(transition -> byName.put(property.name(), warning(property, transition)));
            }
        }
        return List.copyOf(byName.values());
    }

    private static Stream<String> onBothSides(Model model, int configuration, Fires triggers, Fires responses) {
        Set<Integer> beginning = new TreeSet<>(triggers.transitions().get(configuration));
        Set<Integer> ending = Set.copyOf(responses.transitions().get(configuration));
        return beginning.equals(ending)
                ? Stream.empty()
                : beginning.stream()
                        .filter(ending::contains)
                        .map(index -> model.configurations()
                                .get(configuration)
                                .transitions()
                                .get(index)
                                .name());
    }

    private static Warning warning(Property property, String transition) {
        return new Warning(
                Warning.Kind.ANSWERS_ITSELF,
                property.location(),
                "in property %s, %s is on both sides of 'leads to', so it answers its own wait in no time; to measure a cycle, write 'x leads to x', with 'unless' for an excuse"
                        .formatted(property.name(), ReactionNames.spelled(transition)),
                List.of(new Warning.Subject(property.name(), null)));
    }
}
