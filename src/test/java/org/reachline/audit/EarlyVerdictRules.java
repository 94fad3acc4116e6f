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
        Map<String, Exchange> latest = record.stream()
                .filter(Exchange::showsJob)
                .collect(Collectors.toMap(
                        Exchange::job, exchange -> exchange, (earlier, later) -> earlier.showsEnd() ? earlier : later));
        var breaches = new ArrayList<Breach>();
        for (Shown verdict : shown(record)) {
            Exchange end = latest.get(verdict.job());
            JsonNode exact = workload.answers().get(end.submission().model());
            if (exact != null && !isIn(verdict, exact) && exact.path("undecided").isEmpty()) {
                breaches.add(Breach.of(Promise.RIGHT_ANSWER, end, "It has wrongly shown " + verdict));
            }
            if (Set.of("complete", "decided").contains(end.jobStatus()) && !isIn(verdict, end.reply())) {
                breaches.add(Breach.of(Promise.SHOWN_VERDICT_STAYS, end, "Its result lacks " + verdict));
            }
        }
        return breaches;
    }

    private static boolean isIn(Shown verdict, JsonNode result) {
        var verdicts = new Verdicts(result);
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
