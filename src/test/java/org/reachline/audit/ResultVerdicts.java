package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The verdicts of a complete or decided result, read as the manual describes its JSON. */
record ResultVerdicts(JsonNode result) {
    /** What the progress calls the requirement that no configuration deadlocks. */
    static final String NO_DEADLOCK = "no deadlock";

    /**
     * A failure, with the names that the progress gives to it and to its requirement.
     *
     * @param configuration empty if it concerns the whole model
     * @param hasCounterexample whether the result has one for it, be its trace left out or not
     */
    record Finding(String name, String requirement, String configuration, boolean hasCounterexample) {}

    List<Finding> findings() {
        Stream<Finding> ofProperties = entries()
                .filter(entry -> !entry.path("holds").asBoolean())
                .map(entry -> new Finding(
                        nameOf(entry),
                        entry.path("name").asText(),
                        configurationOf(entry),
                        entry.hasNonNull("counterexample")));
        return Stream.concat(ofProperties, configurations().flatMap(ResultVerdicts::findingsOf))
                .toList();
    }

    Optional<Finding> finding(String name) {
        return findings().stream()
                .filter(finding -> finding.name().equals(name))
                .findFirst();
    }

    boolean hasFinding(String name) {
        return finding(name).isPresent();
    }

    boolean breaks(String requirement) {
        return findings().stream().anyMatch(finding -> finding.requirement().equals(requirement));
    }

    /** Whether a requirement is undecided anywhere. */
    boolean leavesOpen(String requirement) {
        return leavesOpen(requirement, "");
    }

    /** Whether a requirement is undecided in one configuration, or for an empty name in any. */
    boolean leavesOpen(String requirement, String configuration) {
        return result.path("undecided")
                .valueStream()
                .filter(open ->
                        configuration.isEmpty() || List.of("", configuration).contains(configurationOf(open)))
                .anyMatch(open -> requirement.equals(
                        open.path("kind").asText().equals("deadlock")
                                ? NO_DEADLOCK
                                : open.path("name").asText()));
    }

    /** Returns the entries of {@code properties}, and their further failures. */
    Stream<JsonNode> entries() {
        return result.path("properties")
                .valueStream()
                .flatMap(entry ->
                        Stream.concat(Stream.of(entry), entry.path("further").valueStream()));
    }

    Optional<JsonNode> entry(String name) {
        return entries().filter(entry -> nameOf(entry).equals(name)).findFirst();
    }

    Stream<JsonNode> configurations() {
        return result.path("configurations").valueStream();
    }

    /** Returns a name such as {@code oven.cycle in Auto}. */
    static String nameOf(JsonNode entry) {
        return entry.path("name").asText()
                + (entry.hasNonNull("subject") ? " " + entry.path("subject").asText() : "")
                + (entry.hasNonNull("configuration")
                        ? " in " + entry.path("configuration").asText()
                        : "");
    }

    /** Returns the configuration that an entry names, or the empty string. */
    static String configurationOf(JsonNode entry) {
        return entry.path("configuration").asText("");
    }

    private static Stream<Finding> findingsOf(JsonNode configuration) {
        String name = configuration.path("name").asText();
        boolean jams = configuration.path("deadlock").asBoolean()
                && !configuration.path("deadlock_allowed").asBoolean();
        var deadlock =
                new Finding("deadlock in " + name, NO_DEADLOCK, name, hasExample(configuration, "kind", "deadlock"));
        return Stream.concat(
                jams ? Stream.of(deadlock) : Stream.empty(),
                configuration
                        .path("violated")
                        .valueStream()
                        .map(JsonNode::asText)
                        .map(invariant -> new Finding(
                                name + "." + invariant,
                                invariant,
                                name,
                                hasExample(configuration, "invariant", invariant))));
    }

    private static boolean hasExample(JsonNode configuration, String field, String value) {
        return configuration
                .path("counterexamples")
                .valueStream()
                .anyMatch(example -> example.path(field).asText().equals(value));
    }
}
