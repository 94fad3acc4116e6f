package org.reachline.cli.output;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.math.BigInteger;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.check.Status;
import org.reachline.check.report.AgainstText;
import org.reachline.check.report.TextTable;
import org.reachline.check.report.VerdictText;
import org.reachline.check.report.Wording;
import org.reachline.cluster.ClusterStatus;
import org.reachline.cluster.JobActivity;
import org.reachline.cluster.JobCost;
import org.reachline.cluster.JobSummary;
import org.reachline.model.language.Questions;
import org.reachline.model.task.OwnerTime;
import org.reachline.model.task.Progress;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.time.SystemZone;
import org.reachline.platform.transport.Peer;

/** A cluster's nodes, queue and newest jobs, for a person. */
public final class StatusReport {
    private static final DateTimeFormatter DATE = DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm");

    private StatusReport() {}

    /** The jobs {@code underWay} may include some of the newest. */
    public static String of(ClusterStatus status, List<JobSummary> jobs, List<JobSummary> underWay) {
        List<String> lines = new ArrayList<>(nodes(status));
        ClusterStatus.Backlog backlog = status.backlog();
        lines.add("");
        lines.add("Jobs:  %s running, %s queued, %s ended%s"
                .formatted(
                        backlog.runningJobs(),
                        backlog.queuedJobs(),
                        backlog.endedJobs(),
                        backlog.stalledJobs() > 0 ? "; " + backlog.stalledJobs() + " STALLED" : ""));
        lines.add("Tasks: %s running, %s queued; %s stored, frontier %s"
                .formatted(
                        backlog.runningTasks(),
                        backlog.queuedTasks(),
                        Wording.stored(status.progress()),
                        Wording.number(status.progress().frontier())));
        if (backlog.coresWanted() > 0) {
            lines.add("Cores: the work could use " + Wording.number(backlog.coresWanted()));
        }
        Long secondsLeft = backlog.secondsLeft();
        if (secondsLeft != null) {
            lines.add("End:   in about %s, at %s"
                    .formatted(
                            Wording.duration(1_000 * secondsLeft),
                            date(System.currentTimeMillis() + 1_000 * secondsLeft)));
        } else if (backlog.runningJobs() + backlog.queuedJobs() > 0) {
            lines.add("End:   unknown");
        }
        OwnerTime time = status.progress().time();
        if (time.totalMillis() > 0) {
            lines.add("Time:  " + shares(time));
        }
        status.leftovers().forEach(leftover -> lines.add(leftover(leftover)));
        if (!underWay.isEmpty()) {
            lines.add("");
            lines.addAll(activities(underWay));
        }
        if (!jobs.isEmpty()) {
            lines.add("");
            lines.addAll(jobs(jobs));
        }
        return String.join("\n", lines);
    }

    public static String leftover(Leftover leftover) {
        String state = switch (leftover.state()) {
            case WAITING -> "waits to be merged";
            case STUCK -> "will be tried again: " + leftover.cause();
            case KEPT -> "is kept: " + leftover.cause();
            case MERGED -> "is merged, and stays until you delete it: " + leftover.cause();
            case FOREIGN -> "is not merged: " + leftover.cause();
        };
        return "Leftover: the copy of the catalog in %s on %s %s".formatted(leftover.folder(), leftover.node(), state);
    }

    private static String shares(OwnerTime time) {
        LongUnaryOperator percent = millis -> Math.round(100.0 * millis / time.totalMillis());
        return "%s%% searching, %s%% batches, %s%% waiting"
                .formatted(
                        percent.applyAsLong(time.searchingMillis()),
                        percent.applyAsLong(time.batchMillis()),
                        percent.applyAsLong(time.waitingMillis()));
    }

    private static List<String> nodes(ClusterStatus status) {
        TextTable table = new TextTable(
                "Node", "Machine", "Address", "Release", "Role", ">Busy threads", ">Memory, MiB", ">Free disk, MiB");
        Set<String> silent = new TreeSet<>(status.catalog());
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            Peer peer = node.peer();
            boolean broken = status.broken().contains(peer.name());
            String asMember = broken ? absence(peer.name(), status) : "catalog";
            String role = status.down().contains(peer.name()) && !broken
                    ? "MOVED"
                    : silent.remove(peer.name()) ? asMember : "";
            table.add(
                    peer.name(),
                    peer.machine(),
                    peer.host() + ":" + peer.port(),
                    node.release(),
                    withCondition(peer.name().equals(status.leader()) ? "leader" : role, node),
                    node.busyThreads() + " of " + node.threads(),
                    Wording.number(node.usedMemoryBytes() >> 20) + " of " + Wording.number(node.memoryBytes() >> 20),
                    Wording.number(node.freeDiskBytes() >> 20));
        }
        for (ClusterStatus.LostNode node : status.lost()) {
            Peer peer = node.peer();
            String role =
                    silent.remove(peer.name()) ? absence(peer.name(), status) : node.stopped() ? "stopped" : "LOST";
            table.add(peer.name(), peer.machine(), peer.host() + ":" + peer.port(), "", role, "", "", "");
        }
        silent.forEach(name -> table.add(name, "", "", "", absence(name, status), "", "", ""));
        return table.lines();
    }

    private static String absence(String member, ClusterStatus status) {
        return status.down().contains(member) ? "catalog, DOWN" : "catalog, starting";
    }

    private static String withCondition(String role, ClusterStatus.NodeStatus node) {
        return Stream.of(
                        role,
                        node.slow() ? "SLOW at " + node.speedPercent() + "%" : "",
                        !node.draining() ? "" : node.busyThreads() > 0 ? "draining" : "takes no work")
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(", "));
    }

    private static List<String> jobs(List<JobSummary> jobs) {
        TextTable table = new TextTable("Job", "Model", "Owner", "Submitted", "Status", ">States");
        for (JobSummary job : jobs) {

            String states = job.verdicts().stream()
                    .flatMap(verdict -> Stream.ofNullable(verdict.states()))
                    .reduce(BigInteger::add)
                    .map(Wording::number)
                    .orElse(
                            job.progress().zones() > 0
                                    ? Wording.stored(job.progress())
                                    : Wording.number(job.progress().states()));

            table.add(
                    job.job(),
                    job.model() + settings(job),
                    job.owner(),
                    date(job.submittedMillis()),
                    job.status().word() + phase(job.progress()) + verdict(job) + otherEndings(job),
                    job.status() == Status.DECIDED ? "-" : states);
        }
        return table.lines();
    }

    static String date(long millis) {
        return DATE.format(SystemZone.toLocal(Instant.ofEpochMilli(millis)));
    }

    private static List<String> activities(List<JobSummary> jobs) {
        TextTable table = new TextTable(
                "Under way", "Model", ">Processor time", ">Restarts", ">Tasks done", ">States saved", "Waits for");
        for (JobSummary job : jobs) {
            JobActivity activity = requireNonNull(job.activity());
            JobCost cost = requireNonNull(job.cost());
            table.add(
                    job.job(),
                    job.model() + settings(job),
                    Wording.duration(cost.cpuMillis()),
                    Wording.number(cost.restarts()),
                    activity.answeredTasks() + " of " + (activity.answeredTasks() + activity.openTasks()),
                    activity.searchedStates() > 0
                            ? (long) (100.0 * activity.savedStates() / activity.searchedStates()) + "%"
                            : "-",
                    activity.waitsFor()
                            + (activity.stalledSeconds() > 0
                                    ? "; STALLED for " + Wording.duration(1_000 * activity.stalledSeconds())
                                    : ""));
        }
        return table.lines();
    }

    private static String settings(JobSummary job) {
        Questions asked = asked(job);
        return Streams.concat(
                        asked.settings().entrySet().stream()
                                .map(constant -> " --set " + constant.getKey() + "=" + constant.getValue()),
                        asked.only().stream().map(name -> " --only " + name),
                        Stream.ofNullable(job.oldModel()).map(name -> " --against " + name))
                .collect(Collectors.joining());
    }

    private static String otherEndings(JobSummary job) {
        return job.otherEndings().isEmpty()
                ? ""
                : ", and " + Wording.count(job.otherEndings().size(), "other ending");
    }

    private static String phase(Progress progress) {
        return progress.cpuMillis() > 0 ? ", " + progress.activity() : "";
    }

    private static String verdict(JobSummary job) {
        if (job.answersQuery()) {
            return ", a query";
        }
        if (job.against() != null) {
            return ", " + AgainstText.verdict(job.against(), job.status());
        }
        String undecided = job.undecided().isEmpty() ? "" : ", " + VerdictText.undecided(job.undecided());
        long failing = job.verdicts().stream()
                .filter(verdict -> verdict.deadlock() || !verdict.violated().isEmpty())
                .count();
        if (failing > 0) {
            return ", FINDINGS in " + Wording.count(failing, "configuration") + undecided;
        }
        if (!job.findings().isEmpty()) {
            return ", FINDINGS: " + Wording.some(job.findings()) + undecided;
        }
        VerdictsSoFar shown = job.progress().verdicts();
        if (shown != null && shown.failed() > 0) {
            return ", " + "FINDINGS so far: " + Wording.number(shown.failed());
        }
        if (!job.status().hasVerdicts() || !undecided.isEmpty()) {
            return undecided;
        }
        if (job.error() != null) {
            return ", NOT COUNTED";
        }
        return asked(job).only().isEmpty() ? ", ok" : ", " + VerdictText.OK_IN_PART;
    }

    private static Questions asked(JobSummary job) {
        return Objects.requireNonNullElse(job.questions(), Questions.NONE);
    }
}
