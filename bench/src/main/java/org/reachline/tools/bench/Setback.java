package org.reachline.tools.bench;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Predicate;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.web.ClusterClient;
import org.reachline.model.task.Progress;

/** Times the stages by which a cluster's only search gets over a killed node. Each is as exact as a heartbeat. Use an instance once. */
final class Setback {
    private static final Duration POLL = Duration.ofMillis(50);

    private final ClusterClient client;
    private final Thread check;
    private final Stopwatch watch = Stopwatch.createStarted();
    private double passedSeconds;

    /** The node has just been killed. The thread ends with the search. */
    Setback(ClusterClient client, Thread check) {
        this.client = client;
        this.check = check;
    }

    /** Blocks until the search again has as many states as it had. */
    String describe(String victim, long states) throws InterruptedException {
        double noticing = secondsUntil(status ->
                status.nodes().stream().noneMatch(node -> node.peer().name().equals(victim)));
        double loading = secondsUntil(status -> status.progress().phase() == Progress.Phase.SEARCHING);
        double repeating = secondsUntil(status -> status.progress().states() >= states);
        return String.format(
                Locale.ROOT,
                "set the search back by %.1f s: %.1f to notice, %.1f to start and load, %.1f to repeat",
                passedSeconds,
                noticing,
                loading,
                repeating);
    }

    private double secondsUntil(Predicate<ClusterStatus> reached) throws InterruptedException {
        while (!reached.test(client.status()) && !check.join(POLL)) {
            // This stage goes on.
        }
        double before = passedSeconds;
        passedSeconds = (double) watch.elapsed().toMillis() / 1e3;
        return passedSeconds - before;
    }
}
