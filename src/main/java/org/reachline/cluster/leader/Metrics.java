package org.reachline.cluster.leader;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.lang.management.ManagementFactory;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.reachline.check.Status;
import org.reachline.cluster.ClusterStatus.NodeStatus;
import org.reachline.cluster.schedule.Scheduler;

/**
 * Declares every metric with its help text. Counters exist from the start, since a monitor misses the first rise of one
 * that appears late. Gauges must be read on the leader's thread.
 */
final class Metrics {
    private static final String PREFIX = "reachline.";
    private static final List<String> FAILURE_CAUSES = List.of("node_lost", "interrupted", "disk_full", "crashed");

    private final Scheduler scheduler;
    private final MeterRegistry meters;
    private final MultiGauge slowNodes;

    private Metrics(Scheduler scheduler, MeterRegistry meters) {
        this.scheduler = scheduler;
        this.meters = meters;
        slowNodes = MultiGauge.builder(PREFIX + "slow.node.speed.ratio")
                .description("The speed of each slow node, where that of the median node is 1")
                .register(meters);
    }

    static Metrics register(Scheduler scheduler, MeterRegistry meters) {
        Metrics metrics = new Metrics(scheduler, meters);
        metrics.addGauges();
        metrics.addCounters();
        return metrics;
    }

    /** Brings up to date the series that come and go. */
    void review() {
        slowNodes.register(
                scheduler.nodes().stream()
                        .filter(NodeStatus::slow)
                        .<MultiGauge.Row<?>>map(node ->
                                MultiGauge.Row.of(Tags.of("node", node.peer().name()), node.speedPercent() / 100.0))
                        .toList(),
                true);
    }

    private void addGauges() {
        gauge(
                "jobs.queued",
                "Jobs that wait for a node",
                () -> scheduler.backlog().queuedJobs());
        gauge("jobs.running", "Jobs under way", () -> scheduler.backlog().runningJobs());
        gauge(
                "tasks.queued",
                "Tasks that wait for threads",
                () -> scheduler.backlog().queuedTasks());
        gauge("tasks.running", "Tasks under way", () -> scheduler.backlog().runningTasks());
        gauge(
                "states.open",
                "States that running tasks have stored",
                () -> scheduler.progress().states());
        gauge(
                "cores.wanted",
                "Cores that the present work could use",
                () -> scheduler.backlog().coresWanted());
        gauge(
                "jobs.stalled",
                "Jobs that have got no further for a minute",
                () -> scheduler.backlog().stalledJobs());
        gauge("nodes", "Nodes that the leader hears", () -> scheduler.nodes().size());
        gauge("nodes.slow", "Nodes that are too slow to be given work", sum(node -> node.slow() ? 1 : 0));
        gauge("threads", "Threads that have work or may get some", sum(NodeStatus::workingThreads));
        gauge("threads.busy", "Threads that have a task", sum(NodeStatus::busyThreads));
        gauge("memory.limit.bytes", "Memory that nodes may use for states", sum(NodeStatus::memoryBytes));
        gauge("memory.used.bytes", "Memory that nodes use for states", sum(NodeStatus::usedMemoryBytes));
    }

    private void addCounters() {
        FunctionCounter.builder(
                        PREFIX + "scheduler.cpu.seconds",
                        this,
                        _ -> (double) ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e9)
                .description("Processor time of the leader's scheduling thread")
                .register(meters);
        counter("jobs.submitted", "Jobs taken");
        counter("nodes.lost", "Times that a node was given up");
        counter("states.answered", "States of answered tasks");
        counter("attempts.started", "Attempts at tasks");
        FAILURE_CAUSES.forEach(cause -> counter("attempts.failed", "Attempts that broke", "cause", cause));
        timer("tasks.answered", "Time that answered tasks took");
        EnumSet.complementOf(EnumSet.of(Status.QUEUED, Status.RUNNING))
                .forEach(status -> timer("jobs.ended", "Time from submission to result", "status", status.word()));
    }

    private void gauge(String name, String help, Supplier<Number> value) {
        Gauge.builder(PREFIX + name, value).description(help).register(meters);
    }

    private void counter(String name, String help, String... tags) {
        Counter.builder(PREFIX + name).description(help).tags(tags).register(meters);
    }

    private void timer(String name, String help, String... tags) {
        Timer.builder(PREFIX + name).description(help).tags(tags).register(meters);
    }

    private Supplier<Number> sum(ToLongFunction<NodeStatus> part) {
        return () -> scheduler.nodes().stream().mapToLong(part).sum();
    }
}
