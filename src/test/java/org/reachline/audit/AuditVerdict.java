package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a record shows: the breaches, and how much was put to the test. A run says nothing of what it does not count. */
record AuditVerdict(List<Breach> breaches, Multiset<String> counts) {
    static final String UNCONFIRMED_TRACES = "distinct traces of which replay confirms only the steps";

    /** Up to this size of a model, {@code replay} must confirm each claim. */
    private static final long MOST_STATES_TO_CONFIRM = 100_000;

    /** Judges what only the one who did the faults can. */
    static AuditVerdict ofFaults(List<Breach> stalls, List<Round> rounds, List<Exchange> record) {
        var checkpoints = new CheckpointRules(rounds, record);
        Multiset<String> counts = TreeMultiset.create();
        counts.add("restarts that were held to the last checkpoint", checkpoints.judged());
        counts.addAll(Recoveries.count(rounds, record));
        return new AuditVerdict(
                Stream.of(stalls, checkpoints.breaches(), RefusalRules.check(rounds, record))
                        .flatMap(List::stream)
                        .toList(),
                counts);
    }

    static AuditVerdict of(Workload workload, List<Exchange> record, Path traces)
            throws IOException, InterruptedException, ExecutionException {
        var breaches = new LinkedHashSet<>(checkRules(workload, record));
        Multiset<String> counts = TreeMultiset.create();
        counts.add("requests", record.size());
        counts.add("verdicts shown early", EarlyVerdictRules.shown(record).size());
        for (Replays.Outcome replay : Replays.run(workload, record, traces)) {
            counts.add("distinct traces");
            if (replay.confirmsOnlyTheSteps()
                    && workload.answers().get(replay.model()).path("states").asLong() > MOST_STATES_TO_CONFIRM) {
                counts.add(UNCONFIRMED_TRACES);
            } else if (replay.output().exitCode() != 0) {
                breaches.add(new Breach(Breach.Promise.COUNTEREXAMPLE_REPLAYS, replay.toString()));
            }
        }
        var ended = new HashSet<String>();
        for (Exchange exchange : record) {
            if (exchange.showsEnd() && ended.add(exchange.job())) {
                countJob(exchange, counts);
            }
            countRequest(exchange, counts);
        }
        if (!counts.contains("jobs complete")) {
            breaches.add(new Breach(Breach.Promise.EVERY_JOB_ENDS, "No job was completed"));
        }
        return new AuditVerdict(List.copyOf(breaches), counts);
    }

    /** Returns all breaches but those that take a replay to find. */
    static List<Breach> checkRules(Workload workload, List<Exchange> record) {
        return Stream.of(
                        AnswerRules.check(workload, record),
                        EarlyVerdictRules.check(workload, record),
                        EarlyVerdictRules.checkThatTheyStay(record),
                        HistoryRules.check(record),
                        GraphRules.check(workload, record),
                        TokenRules.check(record))
                .flatMap(List::stream)
                .toList();
    }

    String summary() {
        return counts.entrySet().stream()
                .map(entry -> "%8d %s".formatted(entry.getCount(), entry.getElement()))
                .collect(Collectors.joining("\n"));
    }

    private static void countJob(Exchange end, Multiset<String> counts) {
        JsonNode result = end.reply();
        counts.add("jobs " + end.jobStatus());
        if (result.at("/work/resumed_states").asLong() > 0) {
            counts.add("jobs that resumed from a checkpoint, "
                    + Workload.kindOf(end.submission().model()));
        }
        if (end.jobStatus().equals("decided")
                && result.findValues("reused").stream().anyMatch(instances -> !instances.isEmpty())) {
            counts.add("jobs decided with stored proofs");
        }
        if (result.at("/work/configurations_reused").asLong() > 0) {
            counts.add("jobs that reused a configuration");
        }
        for (JsonNode property : result.path("properties")) {
            counts.add(property.path("holds").asBoolean() ? "verdicts that hold" : "verdicts that fail");
            Stream.of("value", "least", "at_most", "at_least")
                    .filter(property::hasNonNull)
                    .forEach(time -> counts.add("verdicts with " + time));
        }
    }

    private static void countRequest(Exchange exchange, Multiset<String> counts) {
        String outcome = exchange.succeeded() ? "that succeeded" : exchange.unserved() ? "cut short" : "refused";
        switch (exchange.kind()) {
            case QUERY -> counts.add("queries " + outcome);
            case EXPORT -> {
                counts.add("exports %s (%s)"
                        .formatted(outcome, exchange.submission().options().get("way")));
                if (exchange.reply().path("said").asText().matches("(?s).* nodes? made .*")) {
                    counts.add("exports with files that nodes made");
                }
            }
            case CREATE_TOKEN -> counts.add("token creations " + outcome);
            case REVOKE_TOKENS -> counts.add("token revocations " + outcome);
            case USE_TOKEN, OVERSTEP -> counts.add("token uses " + outcome);
            default -> {}
        }
    }
}
