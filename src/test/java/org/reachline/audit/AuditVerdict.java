package org.reachline.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;

/** What a record shows: the breaches, and how much was put to the test. */
record AuditVerdict(
        List<Breach> breaches,
        Map<String, Long> jobsByStatus,
        Map<String, Long> resumedJobs,
        int requests,
        int counterexamples) {
    static AuditVerdict of(Workload workload, List<Exchange> record, List<Command> furtherReplayers, Path traces)
            throws IOException, InterruptedException, ExecutionException {
        var breaches = new LinkedHashSet<>(AnswerRules.check(workload, record));
        breaches.addAll(HistoryRules.check(record));
        breaches.addAll(Replays.check(workload, record, furtherReplayers, traces));
        Collection<Exchange> ends = record.stream()
                .filter(Exchange::showsEnd)
                .collect(Collectors.toMap(Exchange::job, end -> end, (first, _) -> first))
                .values();
        Map<String, Long> jobsByStatus =
                ends.stream().collect(Collectors.groupingBy(Exchange::jobStatus, TreeMap::new, Collectors.counting()));
        if (!jobsByStatus.containsKey("complete")) {
            breaches.add(new Breach(Breach.Promise.EVERY_JOB_ENDS, "No job was completed"));
        }
        Map<String, Long> resumed = new TreeMap<>(Map.of("timed", 0L, "untimed", 0L));
        ends.stream()
                .filter(end -> end.reply().at("/work/resumed_states").asLong() > 0)
                .map(end -> end.submission().model().equals(Workload.UNTIMED) ? "untimed" : "timed")
                .forEach(kind -> resumed.merge(kind, 1L, Long::sum));
        return new AuditVerdict(
                List.copyOf(breaches),
                jobsByStatus,
                resumed,
                record.size(),
                Replays.claims(record).size());
    }

    String summary() {
        return "%d requests; jobs %s, resumed from a checkpoint %s; %d distinct counterexamples; %d breaches"
                .formatted(requests, jobsByStatus, resumedJobs, counterexamples, breaches.size());
    }
}
