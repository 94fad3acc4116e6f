package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.audit.Breach.Promise;

/** Judges each reply by itself, against the answers of a local check without reuse. */
final class AnswerRules {
    private static final List<String> VERDICT_FIELDS =
            List.of("states", "edges", "deadlock", "configurations", "properties");

    private final Workload workload;
    private final Set<String> cancelledJobs;
    private final List<Breach> breaches = new ArrayList<>();

    private AnswerRules(Workload workload, List<Exchange> record) {
        this.workload = workload;
        this.cancelledJobs = record.stream()
                .filter(exchange -> exchange.kind() == Exchange.Kind.CANCEL)
                .map(Exchange::job)
                .collect(Collectors.toSet());
    }

    static List<Breach> check(Workload workload, List<Exchange> record) {
        var rules = new AnswerRules(workload, record);
        record.forEach(rules::checkReply);
        return rules.breaches;
    }

    private void checkReply(Exchange exchange) {
        // Other rules say when these refusals are right.
        boolean isJudgedElsewhere = switch (exchange.status()) {
            case 401 -> exchange.hasToken();
            case 403 -> exchange.kind() == Exchange.Kind.OVERSTEP;
            case 404 -> !exchange.job().isEmpty();
            default -> false;
        };
        if (!exchange.succeeded() && !exchange.unserved() && !isJudgedElsewhere) {
            breaches.add(Breach.of(
                    Promise.DOCUMENTED_REPLIES, exchange, "HTTP " + exchange.status() + " " + exchange.reply()));
        }
        if (!exchange.showsJob()) {
            return;
        }
        JsonNode expected = workload.answers().get(exchange.submission().model());
        if (exchange.jobStatus().equals("complete") && expected != null) {
            compare(exchange, expected);
        } else if (exchange.jobStatus().equals("decided") && expected != null && expected.has("states")) {
            breaches.addAll(DecidedRules.check(exchange, expected));
        } else if (VERDICT_FIELDS.stream().anyMatch(exchange.reply()::has)) {
            breaches.add(
                    Breach.of(Promise.NO_PARTIAL_VERDICT, exchange, "A verdict with status " + exchange.jobStatus()));
        } else if (!mayLackVerdict(exchange, expected)) {
            breaches.add(Breach.of(
                    Promise.EVERY_JOB_ENDS,
                    exchange,
                    "No answer, but " + exchange.jobStatus() + " "
                            + exchange.reply().path("error")));
        }
    }

    /** Nothing is {@code expected} of the unbounded model. */
    private boolean mayLackVerdict(Exchange exchange, JsonNode expected) {
        return switch (exchange.jobStatus()) {
            case "queued", "running" -> exchange.kind() == Exchange.Kind.READ;
            case "cancelled" -> cancelledJobs.contains(exchange.job());
            case "stopped" ->
                exchange.submission().has("fail_fast", true)
                        && exchange.reply().has("counterexample")
                        && expected != null
                        && !new ResultVerdicts(expected).findings().isEmpty();
            case "failed" ->
                expected == null
                        ? exchange.reply().has("error")
                        : exchange.mayHaveMetItsLimit() && exchange.failedAtTimeLimit();
            case "invalid" -> expected != null && !expected.has("states");
            default -> false;
        };
    }

    private void compare(Exchange exchange, JsonNode expected) {
        JsonNode parts = exchange.reply().path("configurations");
        compareFields(exchange, exchange.reply(), expected);
        if (exchange.mayHaveMetItsLimit()) {
            // The limit may have cost verdicts and traces.
            breaches.addAll(DecidedRules.check(exchange, expected));
            return;
        }
        Multiset<String> shown = judgements(exchange.reply());
        Multiset<String> right = judgements(expected);
        if (!shown.equals(right)) {
            breaches.add(Breach.of(
                    Promise.RIGHT_ANSWER,
                    exchange,
                    Multisets.difference(shown, right) + ", not " + Multisets.difference(right, shown)));
        }
        if (parts.size() != expected.path("configurations").size()) {
            breaches.add(Breach.of(Promise.RIGHT_ANSWER, exchange, parts.size() + " configurations"));
            return;
        }
        for (int index = 0; index < parts.size(); index++) {
            JsonNode part = parts.get(index);
            JsonNode expectedPart = expected.path("configurations").get(index);
            compareFields(exchange, part, expectedPart);
            if (!claims(part).equals(claims(expectedPart))) {
                breaches.add(Breach.of(
                        Promise.RIGHT_ANSWER,
                        exchange,
                        "Counterexamples for " + claims(part) + ", not " + claims(expectedPart)));
            }
        }
    }

    private void compareFields(Exchange exchange, JsonNode shown, JsonNode expected) {
        for (String field : List.of("name", "states", "edges", "deadlock", "violated")) {
            if (!shown.path(field).equals(expected.path(field))) {
                breaches.add(Breach.of(
                        Promise.RIGHT_ANSWER,
                        exchange,
                        "%s of %s is %s, not %s"
                                .formatted(
                                        field,
                                        expected.path("name").asText("the model"),
                                        shown.path(field),
                                        expected.path(field))));
            }
        }
    }

    /** Returns each property's verdict and times, what is undecided, and the warnings. */
    private static Multiset<String> judgements(JsonNode result) {
        Multiset<String> judgements = TreeMultiset.create();
        for (JsonNode property : result.path("properties")) {
            String name = property.path("name").asText();
            judgements.add(verdict(name, property));
            property.path("further").forEach(failure -> judgements.add(verdict(name, failure)));
        }
        result.path("undecided").forEach(open -> judgements.add(verdict("undecided " + open.path("name"), open)));
        result.path("warnings")
                .forEach(warning -> judgements.add(warning.path("message").asText() + " " + warning.path("subjects")));
        return judgements;
    }

    private static String verdict(String name, JsonNode entry) {
        return Stream.of("configuration", "subject", "holds", "value", "least")
                .filter(entry::hasNonNull)
                .map(field -> field + "=" + entry.path(field))
                .collect(
                        Collectors.joining(" ", name + " ", entry.hasNonNull("counterexample") ? " with a trace" : ""));
    }

    private static List<String> claims(JsonNode part) {
        return part.path("counterexamples")
                .valueStream()
                .map(example ->
                        example.path("kind") + " " + example.path("invariant") + " in " + example.path("configuration"))
                .sorted()
                .toList();
    }
}
