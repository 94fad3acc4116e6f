package org.reachline.audit;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Learns from the leader's log when a searching group is given other nodes. */
final class Resizes {
    private static final Pattern RESIZE = Pattern.compile("(Task \\w+) of job \\S+ resized: .*phase=searching");
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration POLL_PAUSE = Duration.ofMillis(30);

    private Resizes() {}

    /** Waits for the next resize, and returns the node that coordinates the group, or nothing if none comes soon. */
    static Optional<AuditedNode> awaitCoordinator(Cluster cluster, AuditedNode leader)
            throws IOException, InterruptedException {
        int seen = leader.logSinceStart().length();
        long start = System.nanoTime();
        while (System.nanoTime() - start < PATIENCE.toNanos()) {
            String log = leader.logSinceStart();
            Matcher resize = RESIZE.matcher(log);
            if (resize.find(seen)) {
                return Pattern.compile(resize.group(1) + " of job \\S+ started on (\\S+):")
                        .matcher(log)
                        .results()
                        .reduce((_, later) -> later)
                        .flatMap(started -> cluster.named(started.group(1)));
            }
            Thread.sleep(POLL_PAUSE);
        }
        return Optional.empty();
    }
}
