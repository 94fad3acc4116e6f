package org.reachline.cluster.node;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.explore.Assignment;

/**
 * The nodes of a simulated attempt. A node that is new to it needs a second to get ready, during which the old group
 * works on. Then the move stops the search for 0.2 to 0.5 s.
 */
final class SimulatedGroup {
    private static final long JOINING_MILLIS = 1_000;

    private final Simulation simulation;
    private final SimulatedAttempt attempt;
    private final Map<SimulatedNode.Life, Long> readyAtMillis = new HashMap<>();
    private Map<SimulatedNode.Life, Integer> present = Map.of();
    private Map<SimulatedNode.Life, Integer> wanted = Map.of();
    private long moveAtMillis;
    private long stoppedUntilMillis;
    int moves;

    SimulatedGroup(Simulation simulation, SimulatedAttempt attempt, List<Assignment.Member> members) {
        this.simulation = simulation;
        this.attempt = attempt;
        resize(members);
        seat();
    }

    Set<SimulatedNode.Life> members() {
        return present.keySet();
    }

    int cores() {
        return present.values().stream().mapToInt(Integer::intValue).sum();
    }

    /** Returns the cores that it was last given, some of which may still be getting ready. */
    int grantedCores() {
        return wanted.values().stream().mapToInt(Integer::intValue).sum();
    }

    void resize(List<Assignment.Member> members) {
        wanted = new LinkedHashMap<>();
        members.forEach(member -> wanted.put(simulation.node(member.peer()).life(), member.threads()));
        long nowMillis = simulation.time.nowMillis();
        moveAtMillis = nowMillis;
        for (SimulatedNode.Life life : wanted.keySet()) {
            long readyMillis = readyAtMillis.computeIfAbsent(
                    life, _ -> nowMillis + (readyAtMillis.isEmpty() ? 0 : JOINING_MILLIS));
            moveAtMillis = Math.max(moveAtMillis, readyMillis);
        }
    }

    /** Makes the move that is due. Before the search has begun it costs nothing. */
    void advance(boolean searching) {
        long nowMillis = simulation.time.nowMillis();
        if (!wanted.equals(present) && nowMillis >= Math.max(moveAtMillis, stoppedUntilMillis)) {
            seat();
            if (searching) {
                moves++;
                stoppedUntilMillis = nowMillis + simulation.time.random.nextLong(200, 500);
            }
        }
    }

    /** Returns how many average cores it is worth now. Its slowest member paces it, and at first only one is ready. */
    double speed(SimulatedTask task, int width) {
        long nowMillis = simulation.time.nowMillis();
        if (nowMillis <= stoppedUntilMillis) {
            return 0;
        }
        int cores = 0;
        double slowest = Double.MAX_VALUE;
        for (SimulatedNode.Life life : members()) {
            if (cores < width && readyAtMillis.get(life) <= nowMillis) {
                cores += present.get(life);
                slowest = Math.min(slowest, life.speed());
            }
        }
        return slowest * task.speedUp(Math.min(cores, width));
    }

    private void seat() {
        present.keySet().forEach(life -> life.seated.remove(attempt));
        present = wanted;
        present.forEach((life, threads) -> life.seated.put(attempt, threads));
    }
}
