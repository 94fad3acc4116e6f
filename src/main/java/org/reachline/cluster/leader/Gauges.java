package org.reachline.cluster.leader;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.reachline.cluster.ClusterStatus.NodeStatus;
import org.reachline.cluster.schedule.Scheduler;

/** The scheduler's present state as metrics. They must be read on the leader's thread. */
final class Gauges {
    private Gauges() {}

    static void register(Scheduler scheduler, MeterRegistry meters) {
        Map<String, Supplier<Number>> gauges = Map.of(
                "jobs.queued", () -> scheduler.backlog().queuedJobs(),
                "jobs.running", () -> scheduler.backlog().runningJobs(),
                "tasks.queued", () -> scheduler.backlog().queuedTasks(),
                "tasks.running", () -> scheduler.backlog().runningTasks(),
                "nodes", () -> scheduler.nodes().size(),
                "threads", sum(scheduler, NodeStatus::threads),
                "threads.busy", sum(scheduler, NodeStatus::busyThreads),
                "memory.limit.bytes", sum(scheduler, NodeStatus::memoryBytes),
                "memory.used.bytes", sum(scheduler, NodeStatus::usedMemoryBytes),
                "states.open", () -> scheduler.progress().states());
        gauges.forEach(
                (name, value) -> Gauge.builder("reachline." + name, value).register(meters));
    }

    private static Supplier<Number> sum(Scheduler scheduler, ToLongFunction<NodeStatus> part) {
        return () -> scheduler.nodes().stream().mapToLong(part).sum();
    }
}
