package org.reachline.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.reachline.audit.Breach.Promise;
import org.reachline.audit.Exchange.Kind;

/**
 * Judges the uses of tokens. One works from its acknowledgement until its name is revoked, never again after that, and
 * never to make another. A revocation that got no reply may take effect at any later time, or not at all.
 */
final class TokenRules {
    private TokenRules() {}

    static List<Breach> check(List<Exchange> record) {
        Map<String, Exchange> creations = record.stream()
                .filter(exchange -> exchange.kind() == Kind.CREATE_TOKEN && exchange.succeeded())
                .collect(Collectors.toMap(made -> made.submission().label(), made -> made));
        Map<String, List<Exchange>> revocations = record.stream()
                .filter(exchange -> exchange.kind() == Kind.REVOKE_TOKENS)
                .collect(Collectors.groupingBy(
                        revocation -> revocation.submission().owner()));
        var breaches = new ArrayList<Breach>();
        for (Exchange use : record) {
            if (!use.hasToken() || use.unserved()) {
                continue;
            }
            Exchange made = creations.get(use.submission().label());
            List<Exchange> ofName = revocations.getOrDefault(use.submission().owner(), List.of());
            if (use.kind() == Kind.OVERSTEP && use.succeeded()) {
                breaches.add(Breach.of(Promise.TOKEN_HAS_ITS_RIGHTS, use, "A token has made another"));
            } else if (use.status() != 401 && ofName.stream().anyMatch(each -> liesBetween(made, each, use))) {
                breaches.add(Breach.of(Promise.REVOKED_FOR_GOOD, use, "A revoked token got HTTP " + use.status()));
            } else if (use.status() == 401 && ofName.stream().noneMatch(each -> mayLieBetween(made, each, use))) {
                breaches.add(Breach.of(Promise.TOKEN_HAS_ITS_RIGHTS, use, "A valid token is unknown"));
            }
        }
        return breaches;
    }

    /** Returns the record without the refusals of tokens that were made or used under a wrong clock, and so may look expired. */
    static List<Exchange> withoutExpiries(List<Exchange> record, List<Round> wrongClocks) {
        Predicate<Exchange> isMisdated = exchange -> wrongClocks.stream().anyMatch(round -> round.overlaps(exchange));
        Set<String> misdated = record.stream()
                .filter(exchange -> exchange.kind() == Kind.CREATE_TOKEN && isMisdated.test(exchange))
                .map(made -> made.submission().label())
                .collect(Collectors.toSet());
        return record.stream()
                .filter(use -> !(use.hasToken()
                        && use.status() == 401
                        && (isMisdated.test(use)
                                || misdated.contains(use.submission().label()))))
                .toList();
    }

    private static boolean liesBetween(Exchange made, Exchange revocation, Exchange use) {
        return revocation.succeeded() && made.precedes(revocation) && revocation.precedes(use);
    }

    private static boolean mayLieBetween(Exchange made, Exchange revocation, Exchange use) {
        return !(revocation.succeeded() && revocation.precedes(made)) && !use.precedes(revocation);
    }
}
