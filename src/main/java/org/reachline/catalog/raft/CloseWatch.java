package org.reachline.catalog.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.LifeCycle;
import org.reachline.platform.concurrent.ThreadStarter;

/**
 * Frees a server that is stuck in closing itself.
 *
 * <p>A leader that has removed itself from the members closes while it holds its own monitor. Last of all it waits for its
 * executors, where any request that came meanwhile waits for that monitor. Only an interrupt ends the first wait.
 */
final class CloseWatch {
    private static final Duration PAUSE = Duration.ofMillis(200);

    /** A close that is not stuck ends within this time of its log. */
    private static final Duration GRACE = Duration.ofSeconds(2);

    private CloseWatch() {}

    /** Watches a server that has started, until it has closed. */
    static void start(RaftServer.Division division) {
        ThreadStarter.start("catalog-close-watch", () -> watch(division));
    }

    private static void watch(RaftServer.Division division) {
        while (state(division) != LifeCycle.State.CLOSED && !hasClosedItsLog(division)) {
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
        Uninterruptibles.sleepUninterruptibly(GRACE);
        if (state(division) == LifeCycle.State.CLOSING) {
            division.getThreadGroup().interrupt();
        }
    }

    private static boolean hasClosedItsLog(RaftServer.Division division) {
        return state(division) == LifeCycle.State.CLOSING
                && division.getRaftLog() instanceof RaftLogBase log
                && !log.isOpened();
    }

    private static LifeCycle.State state(RaftServer.Division division) {
        return division.getInfo().getLifeCycleState();
    }
}
