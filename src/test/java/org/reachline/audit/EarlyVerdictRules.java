package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.audit.Breach.Promise;

/** Judges the verdicts that running jobs have shown, against a local count and against each job's own result. */
final class EarlyVerdictRules {
    /** A failure by its name, or a requirement that holds everywhere. */
    record Shown(String job, String name, boolean holds) {}

    private EarlyVerdictRules() {}

    static Set<Shown> shown(List<Exchange> record) {
        return record.stream()
                .filter(Exchange::showsJob)
                .flatMap(exchange -> Stream.concat(named(exchange, "holding"), named(exchange, "findings")))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    static List<Breach> check(Workload workload, List<Exchange> record) {
        Map<String, List<Exchange>> histories = histories(record);
        var breaches = new ArrayList<Breach>();
        for (Shown verdict : shown(record)) {
            Exchange first = histories.get(verdict.job()).getFirst();
            JsonNode exact = workload.answers().get(first.submission().model());
            if (exact != null && !isIn(verdict, exact)) {
                breaches.add(Breach.of(Promise.RIGHT_ANSWER, first, "It has wrongly shown " + verdict));
            }
        }
        return breaches;
    }

    /** Returns the verdicts that a job has shown, and then taken back or left undecided, or has failed without at its time limit. */
    static List<Breach> checkThatTheyStay(List<Exchange> record) {
        Map<String, List<Exchange>> histories = histories(record);
        var breaches = new ArrayList<Breach>();
        for (Shown verdict : shown(record)) {
            List<Exchange> history = histories.get(verdict.job());
            history.stream()
                    .filter(end -> Set.of("complete", "decided").contains(end.jobStatus()) || end.failedAtTimeLimit())
                    .findFirst()
                    .filter(end -> end.failedAtTimeLimit() || !isIn(verdict, end.reply()))
                    .ifPresent(end ->
                            breaches.add(Breach.of(Promise.SHOWN_VERDICT_STAYS, end, "Its result lacks " + verdict)));
        }
        histories.values().forEach(history -> breaches.addAll(checkThatNoneIsTakenBack(history)));
        return breaches;
    }

    /** Only the first hundred verdicts have names. The numbers cover the others. */
    private static List<Breach> checkThatNoneIsTakenBack(List<Exchange> history) {
        var breaches = new ArrayList<Breach>();
        for (String kind : List.of("passed", "failed")) {
            String field = "/progress/verdicts/" + kind;
            Exchange most = null;
            for (Exchange read : history) {
                JsonNode number = read.reply().at(field);
                if (number.isMissingNode()) {
                    continue;
                }
                if (most == null || number.asInt() > most.reply().at(field).asInt()) {
                    most = read;
                } else if (number.asInt() < most.reply().at(field).asInt() && most.precedes(read)) {
                    breaches.add(Breach.of(
                            Promise.SHOWN_VERDICT_STAYS,
                            read,
                            "Only " + number + " verdicts have " + kind + ", after "
                                    + most.reply().at(field)));
                    break;
                }
            }
        }
        return breaches;
    }

    private static Map<String, List<Exchange>> histories(List<Exchange> record) {
        return record.stream().filter(Exchange::showsJob).collect(Collectors.groupingBy(Exchange::job));
    }

    private static boolean isIn(Shown verdict, JsonNode result) {
        var verdicts = new ResultVerdicts(result);
        return verdict.holds()
                ? !verdicts.breaks(verdict.name()) && !verdicts.leavesOpen(verdict.name())
                : verdicts.hasFinding(verdict.name());
    }

    private static Stream<Shown> named(Exchange exchange, String list) {
        return exchange.reply()
                .at("/progress/verdicts/" + list)
                .valueStream()
                .map(name -> new Shown(exchange.job(), name.asText(), list.equals("holding")));
    }
}
