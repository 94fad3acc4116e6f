package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.explore.Assignment;

/**
 * The nodes of a simulated attempt, and the memory that it takes on each. A node that is new to it needs a second to get
 * ready, during which the old group works on. Then the move stops the search for 0.3 to 0.5 s, and for as long as the
 * states take on the wire. Until it is over, both the old and the new owner of a state hold it.
 */
final class SimulatedGroup {
    static final long MEAN_STOP_MILLIS = 400;

    private static final long JOINING_MILLIS = 1_000;
    private static final long WIRE_BYTES_PER_MILLI = 100_000;

    /** In a large group, the fullest owner holds this many times the mean. */
    private static final double SKEW = 1.7;

    private final Simulation simulation;
    private final SimulatedAttempt attempt;
    private final Map<SimulatedNode.Life, Long> readyAtMillis = new HashMap<>();
    private Map<SimulatedNode.Life, Integer> present = Map.of();
    private Map<SimulatedNode.Life, Integer> wanted = Map.of();

    /** The part of all states that each member holds. */
    private Map<SimulatedNode.Life, Double> parts = Map.of();

    private Map<SimulatedNode.Life, Double> partsBeforeMove = Map.of();
    private long stoppedUntilMillis;
    int moves;

    SimulatedGroup(Simulation simulation, SimulatedAttempt attempt, List<Assignment.Member> members) {
        this.simulation = simulation;
        this.attempt = attempt;
        resize(members);
        seat(wanted);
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

    /** Returns the part of all states that a node holds now. */
    double partOn(SimulatedNode.Life life) {
        return Math.max(parts.getOrDefault(life, 0.0), stopped() ? partsBeforeMove.getOrDefault(life, 0.0) : 0);
    }

    /** Returns the time in which all members send or receive their parts of so many bytes. */
    long wireMillis(long bytes) {
        return (long) (Collections.max(parts.values()) * (double) bytes / WIRE_BYTES_PER_MILLI);
    }

    void resize(List<Assignment.Member> members) {
        wanted = new LinkedHashMap<>();
        members.forEach(member -> wanted.put(simulation.node(member.peer()).life(), member.threads()));
        assertThat(Sets.union(wanted.keySet(), present.keySet()).stream()
                        .map(life -> life.build)
                        .distinct())
                .as("the builds in one group")
                .hasSize(1);
        long nowMillis = simulation.time.nowMillis();
        for (SimulatedNode.Life life : wanted.keySet()) {
            readyAtMillis.putIfAbsent(life, nowMillis + (readyAtMillis.isEmpty() ? 0 : JOINING_MILLIS));
        }
    }

    /**
     * Moves to the members that are ready, and returns the part of the states that changes owner. Before the search has begun
     * that costs nothing.
     */
    double advance(boolean searching, long bytes) {
        long nowMillis = simulation.time.nowMillis();
        Map<SimulatedNode.Life, Integer> ready = new LinkedHashMap<>(wanted);
        ready.keySet().removeIf(life -> readyAtMillis.get(life) > nowMillis && !present.containsKey(life));
        if (!ready.equals(present) && !stopped()) {
            seat(ready);
            if (searching) {
                double mostMoved = Sets.union(parts.keySet(), partsBeforeMove.keySet()).stream()
                        .mapToDouble(life ->
                                Math.abs(parts.getOrDefault(life, 0.0) - partsBeforeMove.getOrDefault(life, 0.0)))
                        .max()
                        .orElseThrow();
                moves++;
                stoppedUntilMillis = nowMillis
                        + simulation.time.random.nextLong(MEAN_STOP_MILLIS - 100, MEAN_STOP_MILLIS + 100)
                        + (long) (mostMoved * (double) bytes / WIRE_BYTES_PER_MILLI);
                return parts.keySet().stream()
                        .mapToDouble(life -> Math.max(0, parts.get(life) - partsBeforeMove.getOrDefault(life, 0.0)))
                        .sum();
            }
        }
        return 0;
    }

    /** Returns the cores that search now. At first only one is ready. */
    int workingCores(int width) {
        return Math.min(width, readyMembers().mapToInt(present::get).sum());
    }

    /** Returns how many average cores it is worth now. Slow members get fewer states, which makes up for half. */
    double speed(int width) {
        if (stopped()) {
            return 0;
        }
        DoubleSummaryStatistics speeds = readyMembers()
                .limit(width)
                .mapToDouble(SimulatedNode.Life::speed)
                .summaryStatistics();
        return (speeds.getMin() + speeds.getAverage())
                / 2
                * attempt.task.scaling().speedUp(workingCores(width), width);
    }

    private Stream<SimulatedNode.Life> readyMembers() {
        return members().stream().filter(life -> readyAtMillis.get(life) <= simulation.time.nowMillis());
    }

    private boolean stopped() {
        return simulation.time.nowMillis() <= stoppedUntilMillis;
    }

    /** The last member is the fullest. Those that leave stay seated, without threads, for the memory that they hold. */
    private void seat(Map<SimulatedNode.Life, Integer> group) {
        present.keySet().forEach(life -> life.seated.put(attempt, 0));
        present = group;
        present.forEach((life, threads) -> life.seated.put(attempt, threads));
        partsBeforeMove = parts;
        parts = new LinkedHashMap<>();
        double total = cores() + SKEW - 1;
        present.forEach((life, threads) ->
                parts.put(life, (threads + (parts.size() == present.size() - 1 ? SKEW - 1 : 0)) / total));
    }
}
