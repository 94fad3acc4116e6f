package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes through every lead that a member believes to hold, and records what was promised. Each write adds a link to a
 * chain of keys, so one that is lost, torn or out of order leaves a gap. Not thread-safe.
 */
final class History {
    private static final int MAX_UNANSWERED = 8;

    private static final class Writer {
        final String member;
        final AtomicInteger unanswered = new AtomicInteger();
        long next;

        Writer(String member) {
            this.member = member;
        }
    }

    /** For each link that was acknowledged, the term that wrote it. */
    private final Map<Long, Long> acknowledged = new ConcurrentHashMap<>();

    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final Map<Long, Writer> writers = new HashMap<>();
    private final SplittableRandom random;

    History(SplittableRandom random) {
        this.random = random;
    }

    void write(Map<String, Catalog.Lead> leads) {
        leads.forEach((member, lead) -> {
            Writer writer = writers.computeIfAbsent(lead.term(), _ -> begin(member, lead));
            assertThat(writer.member).as("the leader of term %d", lead.term()).isEqualTo(member);
            if (writer.unanswered.get() < MAX_UNANSWERED) {
                addLink(lead, writer);
            }
        });
        assertThat(violations).isEmpty();
    }

    /**
     * Checks that a lead holds an unbroken chain with all that earlier terms have acknowledged, and returns its length.
     */
    long check(Catalog.Lead lead) {
        Map<Long, Long> promised = Map.copyOf(acknowledged);
        SortedMap<String, byte[]> chain = lead.scan("link/");
        for (long link = 0; link < chain.size(); link++) {
            assertThat(chain.containsKey("link/" + link))
                    .as("link %d in term %d", link, lead.term())
                    .isTrue();
        }
        promised.forEach((link, term) -> {
            if (term < lead.term()) {
                assertThat(chain.get("link/" + link))
                        .as("link %d of term %d, in term %d", link, term, lead.term())
                        .isEqualTo(Longs.toByteArray(term));
            }
        });
        return chain.size();
    }

    int acknowledgedWrites() {
        return acknowledged.size();
    }

    int terms() {
        return writers.size();
    }

    private Writer begin(String member, Catalog.Lead lead) {
        Writer writer = new Writer(member);
        writer.next = check(lead);
        return writer;
    }

    private void addLink(Catalog.Lead lead, Writer writer) {
        long link = writer.next++;
        byte[] filler = new byte[random.nextInt(100) == 0 ? 1_200_000 : random.nextInt(2000)];
        writer.unanswered.incrementAndGet();
        var _ = lead.write(Map.of("link/" + link, Longs.toByteArray(lead.term()), "filler", filler), Set.of())
                .thenRun(() -> {
                    writer.unanswered.decrementAndGet();
                    Long rival = acknowledged.put(link, lead.term());
                    if (rival != null) {
                        violations.add("terms %d and %d both acknowledged link %d".formatted(rival, lead.term(), link));
                    }
                });
    }
}
