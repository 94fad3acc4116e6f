package org.reachline.cluster.schedule;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.jobs.LedgerEntry;
import org.reachline.cluster.protocol.Order;
import org.reachline.task.Progress;

/** An unfinished job. What it has asked for and been told outlives its driver, so that the next one loses nothing. */
final class Job {
    final LedgerEntry entry;
    final Owner owner;
    final Set<Run> awaited = new LinkedHashSet<>();
    final Map<String, Order.Reply> replies = new HashMap<>();

    @Nullable
    Host driver;

    int lostDrivers;
    long answeredStates;

    Job(LedgerEntry entry, Owner owner) {
        this.entry = entry;
        this.owner = owner;
    }

    String id() {
        return entry.job().id();
    }

    long sequence() {
        return entry.job().sequence();
    }

    void reply(Order.Reply reply) {
        replies.put(reply.run(), reply);
        if (driver != null) {
            driver.send(reply);
        }
    }

    Progress progress() {
        return Progress.ofStates(answeredStates, 0).plus(Run.total(awaited));
    }
}
