package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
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
        if (!exchange.succeeded() && !exchange.unserved() && exchange.status() != 404) {
            breaches.add(Breach.of(
                    Promise.DOCUMENTED_REPLIES, exchange, "HTTP " + exchange.status() + " " + exchange.reply()));
        }
        if (!exchange.showsJob()) {
            return;
        }
        JsonNode expected = workload.answers().get(exchange.submission().model());
        if (exchange.jobStatus().equals("complete") && expected != null) {
            compare(exchange, expected);
        } else if (VERDICT_FIELDS.stream().anyMatch(exchange.reply()::has)) {
            breaches.add(
                    Breach.of(Promise.NO_PARTIAL_VERDICT, exchange, "A verdict with status " + exchange.jobStatus()));
        } else if (!mayLackVerdict(exchange, expected == null)) {
            breaches.add(Breach.of(
                    Promise.EVERY_JOB_ENDS,
                    exchange,
                    "No answer, but " + exchange.jobStatus() + " "
                            + exchange.reply().path("error")));
        }
    }

    private boolean mayLackVerdict(Exchange exchange, boolean unbounded) {
        return switch (exchange.jobStatus()) {
            case "queued", "running" -> exchange.kind() == Exchange.Kind.READ;
            case "cancelled" -> cancelledJobs.contains(exchange.job());
            case "stopped" ->
                exchange.submission().has("fail_fast", true) && exchange.reply().has("counterexample");
            case "failed" -> unbounded && exchange.reply().has("error");
            default -> false;
        };
    }

    private void compare(Exchange exchange, JsonNode expected) {
        JsonNode parts = exchange.reply().path("configurations");
        compareFields(exchange, exchange.reply(), expected);
        if (!judgements(exchange.reply()).equals(judgements(expected))) {
            breaches.add(Breach.of(
                    Promise.RIGHT_ANSWER, exchange, judgements(exchange.reply()) + ", not " + judgements(expected)));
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
            boolean mayBeUnknown = field.equals("edges")
                    && shown.path(field).isNull()
                    && !exchange.submission().has("reuse", false);
            if (!mayBeUnknown && !shown.path(field).equals(expected.path(field))) {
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

    /** Returns what holds of the whole model: its properties, and its warnings, such as of transitions that never fire. */
    private static List<String> judgements(JsonNode result) {
        return Stream.concat(
                        result.path("properties")
                                .valueStream()
                                .map(property -> property.path("name") + " " + property.path("holds")),
                        result.path("warnings")
                                .valueStream()
                                .map(warning -> warning.path("message").asText()))
                .sorted()
                .toList();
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
