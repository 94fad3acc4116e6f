package org.reachline.tools.bench;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.reachline.check.JobWork;
import org.reachline.tools.bench.CheckRun.Answered;
import org.reachline.tools.generate.family.LineClass;

/** What the answered revisions of a night add up to. */
record NightFigures(List<Answered> revisions, NightFolder night) {
    List<String> describe() {
        return revisions.isEmpty() ? List.of() : List.of(times(), firstCounterexample(), states(), work());
    }

    private String times() {
        double[] seconds = revisions.stream()
                .mapToDouble(revision -> revision.work().seconds())
                .toArray();
        return String.format(
                Locale.ROOT,
                "a revision: median %.2f s, p95 %.2f s, p99 %.2f s, longest %.2f s",
                Quantiles.median().compute(seconds),
                Quantiles.percentiles().index(95).compute(seconds),
                Quantiles.percentiles().index(99).compute(seconds),
                Doubles.max(seconds));
    }

    private String firstCounterexample() {
        List<Answered> faulty = revisions.stream()
                .filter(revision -> revision.answer().hasCounterexample())
                .toList();
        if (faulty.isEmpty()) {
            return "no counterexamples";
        }
        return String.format(
                Locale.ROOT,
                "counterexamples in %d revisions: the first printed after %.2f s, the quickest such job took %.2f s",
                faulty.size(),
                faulty.getFirst().printedSeconds(),
                faulty.stream()
                        .mapToDouble(revision -> revision.work().seconds())
                        .min()
                        .orElseThrow());
    }

    private String states() {
        Map<LineClass, Double> byClass = new TreeMap<>();
        for (Answered revision : revisions) {
            for (ComparedAnswer.Verdict verdict : revision.answer().configurations()) {
                night.classOf(verdict.name())
                        .ifPresent(lineClass ->
                                byClass.merge(lineClass, verdict.states().doubleValue(), Double::sum));
            }
        }
        double total = revisions.stream()
                .mapToDouble(revision -> revision.answer().states().doubleValue())
                .sum();
        return byClass.entrySet().stream()
                .map(entry -> String.format(
                        Locale.ROOT, ", %s %.0f%%", entry.getKey().label(), 100 * entry.getValue() / total))
                .collect(Collectors.joining("", String.format(Locale.ROOT, "%.3g states", total), ""));
    }

    private String work() {
        return String.format(
                Locale.ROOT,
                "explored %.3g states, reused %d configurations and %d components, built %d components, sent %.3g bytes",
                (double) sum(JobWork::exploredStates),
                sum(JobWork::configurationsReused),
                sum(JobWork::componentsReused),
                sum(JobWork::componentsBuilt),
                (double) sum(JobWork::bytesSent));
    }

    private long sum(ToLongFunction<JobWork> figure) {
        return revisions.stream().map(Answered::work).mapToLong(figure).sum();
    }
}
