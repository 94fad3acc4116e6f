package org.reachline.cluster.jobs;

import java.util.Map;
import java.util.Set;
import org.reachline.catalog.Catalog;
import org.reachline.cluster.protocol.ClusterEnvironment;

/**
 * Hands out one lead's numbers for sessions, drivers and attempts. One thread uses it.
 *
 * <p>Workers and checkpoints rely on these numbers to rise, but a recovered or restored catalog may have lower terms than
 * the one that they last knew. So the catalog keeps an offset to its terms. A higher offset is used only once it is
 * durable: then no later lead repeats a number, and no deposed one outranks its successor.
 */
public final class LeadNumbering {
    /** Leaves room for the terms of a recovered catalog, which start at the seconds since the epoch. */
    public static final int COUNT_BITS = 30;

    private static final String KEY = "clock/term-offset";

    /** Is more terms than the other catalog can have gone through since a worker last heard it. */
    private static final long TERM_LEAP = 1000;

    private final Catalog.Lead lead;
    private final ClusterEnvironment environment;
    private final long highestStored;
    private long offset;
    private boolean storing;
    private long last;

    public LeadNumbering(Catalog.Lead lead, ClusterEnvironment environment, CheckpointLedger checkpoints) {
        this.lead = lead;
        this.environment = environment;
        offset = lead.get(KEY).map(value -> Records.read(value, Long.class)).orElse(0L);
        highestStored = checkpoints.runs().stream()
                .flatMap(run -> checkpoints.newest(run).stream())
                .mapToLong(CheckpointLedger.Mark::attempt)
                .max()
                .orElse(0);
    }

    /** Returns a number above all that earlier leads counted to. It may rise during a lead. */
    public long first() {
        return (lead.term() + offset) << COUNT_BITS;
    }

    /** Returns a number above {@link #first} and all that it has returned before. */
    public long next() {
        last = Math.max(last, first()) + 1;
        return last;
    }

    /**
     * Tells whether no later term than this lead's has numbered a session, or any stored checkpoint's attempt. Otherwise
     * it begins to raise the offset, and is to be asked again.
     */
    public boolean catchUpWith(long session) {
        long behind = (Math.max(session, highestStored) >> COUNT_BITS) - lead.term();
        if (behind <= offset) {
            return true;
        }
        if (!storing) {
            storing = true;
            long raised = behind + TERM_LEAP;
            environment.when(
                    lead.write(Map.of(KEY, Records.write(raised)), Set.of()),
                    _ -> {
                        offset = raised;
                        storing = false;
                    },
                    _ -> storing = false);
        }
        return false;
    }
}
