package org.reachline.tools.bench;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of a result that must not depend on the method, the store or the number of nodes. */
record ComparedAnswer(
        BigInteger states,
        @Nullable BigInteger edges,
        boolean deadlock,
        List<Verdict> configurations,
        List<JudgedProperty> properties) {
    /** Ignores unknown fields, so that other versions of the product can be timed too. */
    static final ObjectMapper JSON = new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    ComparedAnswer {
        configurations = Objects.requireNonNullElse(configurations, List.of());
        properties = Objects.requireNonNullElse(properties, List.of());
    }

    /** The answer for one configuration. */
    record Verdict(
            String name, BigInteger states, @Nullable BigInteger edges, boolean deadlock, List<String> violated) {
        boolean agreesWith(Verdict other) {
            return name.equals(other.name)
                    && states.equals(other.states)
                    && sameIfKnown(edges, other.edges)
                    && deadlock == other.deadlock
                    && violated.equals(other.violated);
        }
    }

    /** The verdict on one property, with its longest time if it has one. A top-level one names no configuration. */
    record JudgedProperty(
            String name,
            @Nullable String configuration,
            boolean holds,
            @Nullable BigInteger value) {}

    boolean hasCounterexample() {
        return deadlock
                || !properties.stream().allMatch(JudgedProperty::holds)
                || configurations.stream()
                        .anyMatch(verdict -> !verdict.violated().isEmpty());
    }

    /** Tells whether this has the expected totals, and each configuration and property that the expected answer lists. */
    boolean agreesWith(ComparedAnswer expected) {
        return states.equals(expected.states)
                && sameIfKnown(edges, expected.edges)
                && deadlock == expected.deadlock
                && expected.configurations.stream().allMatch(this::includes)
                && properties.containsAll(expected.properties);
    }

    boolean includes(Verdict verdict) {
        return configurations.stream().anyMatch(verdict::agreesWith);
    }

    private static boolean sameIfKnown(@Nullable BigInteger one, @Nullable BigInteger other) {
        return one == null || other == null || one.equals(other);
    }
}
