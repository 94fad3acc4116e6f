package org.reachline.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.reachline.audit.Breach.Promise;
import org.reachline.audit.Exchange.Kind;

/** Judges replies against each other: what was shown once binds every request that is sent afterwards. */
final class HistoryRules {
    private final List<Breach> breaches = new ArrayList<>();

    private HistoryRules() {}

    static List<Breach> check(List<Exchange> record) {
        var rules = new HistoryRules();
        List<Exchange> lists = record.stream()
                .filter(exchange -> exchange.kind() == Kind.LIST && exchange.succeeded())
                .toList();
        if (lists.isEmpty()) {
            rules.breaches.add(new Breach(Promise.CLUSTER_RECOVERS, "No member listed its jobs at the end"));
        }
        lists.forEach(rules::checkNoLabelTwice);
        record.stream()
                .filter(exchange -> !exchange.job().isEmpty())
                .sorted(Comparator.comparingLong(Exchange::repliedNanos))
                .collect(Collectors.groupingBy(exchange -> exchange.submission().label()))
                .values()
                .forEach(history -> rules.checkJob(history, lists));
        return rules.breaches;
    }

    /** A job's history starts with its acknowledgement, since clients learn its id from that. */
    private void checkJob(List<Exchange> history, List<Exchange> lists) {
        Exchange accepted = history.getFirst();
        for (Exchange exchange : history) {
            if (!exchange.job().equals(accepted.job())) {
                breaches.add(
                        Breach.of(Promise.ONE_JOB_FOR_A_KEY, exchange, "It was job " + accepted.job() + " before"));
            } else if (exchange.status() == 404) {
                breaches.add(Breach.of(Promise.NOTHING_LOST, exchange, "An acknowledged job is unknown"));
            }
        }
        Optional<Exchange> end = history.stream().filter(Exchange::showsEnd).findFirst();
        lists.forEach(list -> checkListed(accepted, end.filter(shown -> shown.precedes(list)), list));
        end.ifPresentOrElse(
                shown -> checkResultStays(history, shown),
                () -> breaches.add(Breach.of(Promise.EVERY_JOB_ENDS, accepted, "It never ended")));
    }

    private void checkListed(Exchange accepted, Optional<Exchange> earlierEnd, Exchange list) {
        Optional<String> status = list.reply()
                .path("jobs")
                .valueStream()
                .filter(job -> job.path("job").asText().equals(accepted.job()))
                .map(job -> job.path("status").asText())
                .findFirst();
        if (status.isEmpty()) {
            breaches.add(Breach.of(Promise.NOTHING_LOST, accepted, "Missing from the list of " + list.server()));
        } else if (earlierEnd.isPresent() && !status.equals(earlierEnd.map(Exchange::jobStatus))) {
            breaches.add(
                    Breach.of(Promise.RESULT_NEVER_CHANGES, accepted, list.server() + " lists it as " + status.get()));
        }
    }

    private void checkResultStays(List<Exchange> history, Exchange end) {
        for (Exchange exchange : history) {
            if (exchange.showsEnd() && !exchange.reply().equals(end.reply())) {
                breaches.add(Breach.of(
                        Promise.RESULT_NEVER_CHANGES, exchange, "It differs from what " + end.server() + " showed"));
            } else if (exchange.showsJob() && !exchange.showsEnd() && end.precedes(exchange)) {
                breaches.add(Breach.of(
                        Promise.NOTHING_LOST,
                        exchange,
                        "It is " + exchange.jobStatus() + " after its result was shown"));
            }
        }
    }

    private void checkNoLabelTwice(Exchange list) {
        var labels = new HashSet<String>();
        for (JsonNode job : list.reply().path("jobs")) {
            String owner = job.path("owner").asText();
            if (!owner.equals(GraphUser.EXPORTER)
                    && !labels.add(
                            owner.startsWith(GraphUser.ASKER)
                                    ? owner
                                    : job.path("model").asText())) {
                breaches.add(new Breach(
                        Promise.ONE_JOB_FOR_A_KEY, list.server() + " lists " + job.path("model") + " twice"));
            }
        }
    }
}
