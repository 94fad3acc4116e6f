package org.reachline.cli.output;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.check.report.Printable;
import org.reachline.check.report.TextTable;
import org.reachline.check.report.Wording;

/** A {@link NightReport}, for a person. */
public final class NightText {
    private static final int MOST_ROWS = 10;

    private NightText() {}

    public static String of(NightReport night) {
        List<String> lines = new ArrayList<>();
        lines.add("%s in %s, from %s. Half were answered within %s."
                .formatted(
                        Wording.count(night.jobs(), "job"),
                        time(night.seconds()),
                        StatusReport.date(night.firstSubmittedMillis()),
                        time(night.medianSeconds())));
        if (night.unfinished() > 0) {
            lines.add("Not ended yet: %s. All figures are those so far."
                    .formatted(Wording.count(night.unfinished(), "job")));
        }
        if (night.unmeasured() > 0) {
            lines.add("No cost is known of %s.".formatted(Wording.count(night.unmeasured(), "job")));
        }
        lines.add("Processor time: %s. Reuse saved %s. Faults cost %s%s."
                .formatted(
                        time(night.cpuSeconds()),
                        time(night.savedCpuSeconds()),
                        Wording.count(night.restarts() - night.memoryRestarts(), "restart"),
                        night.memoryRestarts() == 0
                                ? ""
                                : ", and lack of memory " + Wording.number(night.memoryRestarts())));
        Optional.ofNullable(night.criticalPath()).ifPresent(path -> lines.addAll(path(path)));
        lines.addAll(shares("Owner", night.owners(), night));
        lines.addAll(shares("Line", night.lines(), night));
        lines.addAll(shares("Costliest job", night.costliestJobs(), night));
        return String.join("\n", lines);
    }

    private static List<String> path(NightReport.CriticalPath path) {
        TextTable table = new TextTable(">Time", "Spent");
        table.add(time(path.submittedAfterSeconds()), "before it was submitted");
        table.add(time(path.queuedSeconds()), "in the queue");
        table.add(time(path.waitingSeconds()), "waiting for cores");
        table.add(
                time(path.workingSeconds()),
                "on its tasks"
                        + (path.longestTask().isEmpty()
                                ? ""
                                : "; the longest was %s, with %s"
                                        .formatted(path.longestTask(), time(path.longestTaskSeconds()))));
        table.add(
                time(path.drivingSeconds()), "on reading its model, joining its answers, or waiting for a new leader");
        String heading = "Critical path: the last job is %s, %s of %s, with %s of processor time and %s."
                .formatted(
                        path.job(),
                        path.model(),
                        path.owner(),
                        time(path.cpuSeconds()),
                        Wording.count(path.restarts(), "restart"));
        return Stream.concat(Stream.of("", Printable.line(heading)), table.lines().stream())
                .toList();
    }

    private static List<String> shares(String heading, List<NightReport.Share> shares, NightReport night) {
        TextTable table = new TextTable(heading, ">Jobs", ">Processor time", ">Share", ">Saved by reuse");
        shares.stream()
                .limit(MOST_ROWS)
                .forEach(share -> table.add(
                        share.name(),
                        Wording.number(share.jobs()),
                        time(share.cpuSeconds()),
                        night.cpuSeconds() > 0 ? Math.round(100 * share.cpuSeconds() / night.cpuSeconds()) + "%" : "-",
                        time(share.savedCpuSeconds())));
        List<String> lines = new ArrayList<>(List.of(""));
        lines.addAll(table.lines());
        if (shares.size() > MOST_ROWS) {
            lines.add("and " + (shares.size() - MOST_ROWS) + " more, which --json lists");
        }
        return lines;
    }

    private static String time(double seconds) {
        return Wording.duration(Math.round(1_000 * seconds));
    }
}
