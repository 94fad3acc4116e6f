package org.reachline.cluster.schedule;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Report;

/**
 * The attempts of an earlier leader whose jobs have ended. Another job may share one, and ask for it once it has a driver
 * again. So they run on for a while, and what they report is held.
 */
final class Orphans {
    private static final long PATIENCE_MILLIS = 60_000;

    /** An attempt, and what it has reported since it was found. */
    record Orphan(WorkerHost host, AttemptSpec spec, long foundMillis, List<Report.OfAttempt> reports) {
        void drop() {
            host.send(new LeaderOrder.DropAttempt(spec.runName(), spec.number()));
        }
    }

    private final Map<String, Orphan> byRun = new LinkedHashMap<>();

    /** Of two attempts at one run, the first is kept. */
    void add(WorkerHost host, AttemptSpec spec, long nowMillis) {
        Orphan orphan = new Orphan(host, spec, nowMillis, new ArrayList<>());
        if (byRun.putIfAbsent(spec.runName(), orphan) != null) {
            orphan.drop();
        }
    }

    boolean has(String task) {
        return !of(task).isEmpty();
    }

    /** Keeps a report if it is an orphan's. */
    void hold(String task, long attempt, Report.OfAttempt report) {
        of(task).stream()
                .filter(orphan -> orphan.spec().number() == attempt)
                .forEach(orphan -> orphan.reports().add(report));
    }

    List<Orphan> take(String task) {
        List<Orphan> taken = of(task);
        byRun.values().removeAll(taken);
        return taken;
    }

    private List<Orphan> of(String task) {
        return byRun.values().stream()
                .filter(orphan -> orphan.spec().task().run().equals(task))
                .toList();
    }

    /** Drops those that a node which is gone had a part in. */
    void lose(WorkerHost host) {
        dropIf(orphan -> orphan.spec().members().stream()
                .anyMatch(member -> member.peer().name().equals(host.peer().name())));
    }

    /** Drops those that nobody has asked for in time, or all if no job is left to ask. */
    void review(boolean anyJobs, long nowMillis) {
        dropIf(orphan -> !anyJobs || nowMillis - orphan.foundMillis() > PATIENCE_MILLIS);
    }

    private void dropIf(Predicate<Orphan> unwanted) {
        List<Orphan> dropped = byRun.values().stream().filter(unwanted).toList();
        dropped.forEach(Orphan::drop);
        byRun.values().removeAll(dropped);
    }
}
