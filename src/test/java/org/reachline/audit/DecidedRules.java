package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.reachline.audit.Breach.Promise;

/** Judges one result that is {@code decided}, or was cut short by its time limit, against the complete result of a local count without reuse. */
final class DecidedRules {
    private final Exchange exchange;
    private final ResultVerdicts shown;
    private final ResultVerdicts exact;
    private final List<Breach> breaches = new ArrayList<>();

    private DecidedRules(Exchange exchange, JsonNode exact) {
        this.exchange = exchange;
        this.shown = new ResultVerdicts(exchange.reply());
        this.exact = new ResultVerdicts(exact);
    }

    static List<Breach> check(Exchange exchange, JsonNode exact) {
        var rules = new DecidedRules(exchange, exact);
        rules.checkEnding();
        rules.checkFindings();
        rules.checkDeadlock();
        rules.checkProperties();
        rules.checkWarnings();
        Streams.forEachPair(rules.shown.configurations(), rules.exact.configurations(), rules::checkConfiguration);
        rules.require(
                rules.shown.configurations().count()
                        == rules.exact.configurations().count(),
                "It has other configurations");
        return rules.breaches;
    }

    /** Faults are no reason to give up a count or a verdict. Only a time limit is, or for verdicts a finding. */
    private void checkEnding() {
        JsonNode result = shown.result();
        if (exchange.jobStatus().equals("decided") && (result.has("states") || result.has("edges"))) {
            breaches.add(Breach.of(Promise.NO_PARTIAL_VERDICT, exchange, "It has counts, but is not complete"));
        }
        if (exchange.mayHaveMetItsLimit()) {
            return;
        }
        boolean lacksCount = !result.has("states") && !exchange.submission().has("verdicts_only", true);
        if (lacksCount || result.has("error")) {
            breaches.add(Breach.of(Promise.EVERY_JOB_ENDS, exchange, "No count: " + result.path("error")));
        } else if (shown.findings().isEmpty()
                && !result.path("undecided").isEmpty()
                && exact.result().path("undecided").isEmpty()) {
            breaches.add(Breach.of(Promise.EVERY_JOB_ENDS, exchange, "Left open: " + result.path("undecided")));
        }
    }

    private void checkFindings() {
        for (ResultVerdicts.Finding finding : shown.findings()) {
            require(
                    exact.hasFinding(finding.name())
                            || exact.leavesOpen(finding.requirement(), finding.configuration()),
                    "A false finding " + finding.name());
        }
        for (ResultVerdicts.Finding finding : exact.findings()) {
            shown.finding(finding.name())
                    .ifPresentOrElse(
                            given -> require(
                                    given.hasCounterexample() || !finding.hasCounterexample(),
                                    "The finding " + finding.name() + " has no counterexample"),
                            () -> require(
                                    shown.leavesOpen(finding.requirement(), finding.configuration()),
                                    "The finding " + finding.name() + " is neither shown nor undecided"));
        }
    }

    private void checkDeadlock() {
        JsonNode deadlock = shown.result().path("deadlock");
        require(
                !deadlock.isBoolean() || deadlock.equals(exact.result().path("deadlock")),
                "deadlock of the model is " + deadlock);
    }

    private void checkProperties() {
        shown.entries().filter(entry -> entry.path("holds").asBoolean()).forEach(pass -> {
            String name = ResultVerdicts.nameOf(pass);
            boolean failsAnywhere = !pass.hasNonNull("configuration")
                    && exact.breaks(pass.path("name").asText());
            require(!exact.hasFinding(name) && !failsAnywhere, "A false pass of " + name);
        });
        exact.entries().forEach(right -> {
            String name = ResultVerdicts.nameOf(right);
            shown.entry(name)
                    .ifPresentOrElse(
                            entry -> checkTimes(name, entry, right),
                            () -> require(
                                    shown.leavesOpen(
                                            right.path("name").asText(), ResultVerdicts.configurationOf(right)),
                                    name + " is missing"));
        });
    }

    private void checkTimes(String name, JsonNode entry, JsonNode right) {
        for (String time : List.of("value", "least")) {
            require(
                    !entry.hasNonNull(time) || entry.path(time).equals(right.path(time)),
                    "%s of %s is %s, not %s".formatted(time, name, entry.path(time), right.path(time)));
        }
        require(
                !entry.hasNonNull("at_most")
                        || right.path("value").asLong(Long.MAX_VALUE)
                                <= entry.path("at_most").asLong(),
                "%s takes %s, not at most %s".formatted(name, right.path("value"), entry.path("at_most")));
        require(
                !entry.hasNonNull("at_least")
                        || right.path("least").asLong(Long.MAX_VALUE)
                                >= entry.path("at_least").asLong(),
                "%s takes %s, not at least %s".formatted(name, right.path("least"), entry.path("at_least")));
    }

    private void checkConfiguration(JsonNode part, JsonNode right) {
        String name = right.path("name").asText();
        for (String field : List.of("name", "states", "edges", "deadlock")) {
            require(
                    !part.hasNonNull(field) || part.path(field).equals(right.path(field)),
                    "%s of %s is %s, not %s".formatted(field, name, part.path(field), right.path(field)));
        }
        require(
                part.hasNonNull("deadlock")
                        || part.path("deadlock_allowed").asBoolean()
                        || shown.leavesOpen(ResultVerdicts.NO_DEADLOCK, name),
                "deadlock of " + name + " is neither shown nor undecided");
        require(
                !part.hasNonNull("entered")
                        || part.path("entered").asBoolean()
                                == !right.path("states").asText().equals("0"),
                "entered of %s is %s".formatted(name, part.path("entered")));
    }

    /** A kind of warning that is not called unjudged must be given just if the count gives it. */
    private void checkWarnings() {
        Set<String> given = kindsOfWarnings(shown);
        Set<String> right = kindsOfWarnings(exact);
        require(right.containsAll(given), "It warns of " + given + ", not " + right);
        shown.result().path("unjudged_warnings").forEach(kind -> right.remove(kind.asText()));
        require(given.containsAll(right), "It warns of " + given + ", not " + right);
    }

    /** A cycle that is only "not ruled out" says how far a check has looked, which may differ. */
    private static Set<String> kindsOfWarnings(ResultVerdicts verdicts) {
        return verdicts.result()
                .path("warnings")
                .valueStream()
                .filter(warning -> !isOnlyDoubt(warning.path("subjects")))
                .map(warning -> warning.path("kind").asText().toLowerCase(Locale.ROOT))
                .collect(Collectors.toSet());
    }

    private static boolean isOnlyDoubt(JsonNode subjects) {
        return !subjects.isEmpty()
                && subjects.valueStream()
                        .map(subject -> subject.path("name").asText())
                        .allMatch(name -> name.equals("not ruled out") || name.startsWith("and "));
    }

    private void require(boolean isRight, String problem) {
        if (!isRight) {
            breaches.add(Breach.of(Promise.RIGHT_ANSWER, exchange, problem));
        }
    }
}
