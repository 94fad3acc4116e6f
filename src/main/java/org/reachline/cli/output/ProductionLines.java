package org.reachline.cli.output;

import com.google.common.base.Strings;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.reachline.cluster.JobSummary;

/**
 * Tells which jobs check revisions of one production line, which no submission says. They are those whose main files have one name, and
 * that have most of their configurations' names in common. A job without verdicts goes with the model whose path begins most like its own.
 */
final class ProductionLines {
    /** A line, with the configurations of its first revision. */
    private record Line(Set<String> configurations, List<JobSummary> jobs) {}

    private ProductionLines() {}

    /** Returns the jobs of each line. */
    static List<List<JobSummary>> of(List<JobSummary> jobs) {
        ListMultimap<String, Line> byFile =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (JobSummary job : jobs.stream()
                .sorted(Comparator.comparing(one -> one.verdicts().isEmpty()))
                .toList()) {
            String file = job.model().substring(job.model().lastIndexOf('/') + 1);
            Set<String> names = Set.copyOf(Lists.transform(job.verdicts(), JobSummary.Verdict::name));
            List<Line> lines = byFile.get(file);
            Optional<Line> line = names.isEmpty()
                    ? lines.stream().max(Comparator.comparingInt(one -> commonStart(job, one.jobs())))
                    : lines.stream()
                            .filter(one -> 2
                                            * Sets.intersection(names, one.configurations())
                                                    .size()
                                    > Sets.union(names, one.configurations()).size())
                            .findFirst();
            line.ifPresentOrElse(
                    one -> one.jobs().add(job), () -> lines.add(new Line(names, new ArrayList<>(List.of(job)))));
        }
        return byFile.values().stream().map(Line::jobs).toList();
    }

    /** Returns what the paths of some models have in common, such as {@code night/r*}{@code /main.tnces}. */
    static String nameOf(List<JobSummary> jobs) {
        List<String> paths = jobs.stream().map(JobSummary::model).distinct().toList();
        if (paths.size() == 1) {
            return paths.getFirst();
        }
        String start = paths.stream().reduce(Strings::commonPrefix).orElseThrow();
        return start + "*"
                + paths.stream()
                        .map(path -> path.substring(start.length()))
                        .reduce(Strings::commonSuffix)
                        .orElseThrow();
    }

    private static int commonStart(JobSummary job, List<JobSummary> others) {
        return others.stream()
                .mapToInt(other ->
                        Strings.commonPrefix(job.model(), other.model()).length())
                .max()
                .orElse(0);
    }
}
