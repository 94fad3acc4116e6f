package org.reachline.audit;

import java.util.List;
import org.reachline.audit.Breach.Promise;

/** Judges the reasons for refusals against the faults of that time. */
final class RefusalRules {
    static final String FULL_DISKS = "the disks of the catalog's members are full";

    private RefusalRules() {}

    static List<Breach> check(List<Round> rounds, List<Exchange> record) {
        List<Round> withFullDisks = rounds.stream()
                .filter(round -> round.faults().stream().anyMatch(Fault::fillsDisk))
                .toList();
        return record.stream()
                .filter(exchange ->
                        exchange.unserved() && exchange.reply().toString().contains(FULL_DISKS))
                .filter(exchange -> withFullDisks.stream().noneMatch(round -> round.overlaps(exchange)))
                .map(exchange -> Breach.of(Promise.DOCUMENTED_REPLIES, exchange, "Refused, but no disk was full"))
                .toList();
    }
}
