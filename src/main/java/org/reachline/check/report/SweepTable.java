package org.reachline.check.report;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.reachline.check.ConstantSettings;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.semantics.warning.Warning;

/** One table for the results that a model has under several values of its constants. Not thread-safe. */
public final class SweepTable {
    /** More properties than this would not fit beside the verdict. */
    private static final int MOST_MEASURES = 4;

    private final List<Map<String, String>> settings = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();

    /**
     * The little that the table needs of one result.
     *
     * @param measures the longest times and bounds, by their properties' titles
     * @param conditions the lines that say what {@code --only} has left out
     */
    public record Row(
            String model, String verdict, String states, Map<String, String> measures, List<String> conditions) {
        public static Row of(Result result) {
            Map<String, String> measures = new LinkedHashMap<>();
            if (result instanceof Result.Judged judged) {
                judged.properties()
                        .forEach(property -> measures.put(
                                property.title(),
                                VerdictText.value(property, time -> Wording.time(time, property.unit()))));
            }
            measures.values().removeIf(String::isEmpty);
            return new Row(
                    result.model(),
                    verdictOn(result),
                    result instanceof Result.Complete complete ? Wording.number(complete.states()) : "-",
                    measures,
                    VerdictText.conditions(result.withSettings(ConstantSettings.NONE)));
        }
    }

    /** Takes the values of the constants that are varied, as the user would write them. */
    public void add(Map<String, String> values, Row row) {
        settings.add(values);
        rows.add(row);
    }

    /** Of the properties' values, it shows those that differ between the rows first. */
    public List<String> lines() {
        List<String> titles = rows.stream()
                .flatMap(row -> row.measures().keySet().stream())
                .distinct()
                .map(title -> Map.entry(
                        title,
                        rows.stream()
                                .flatMap(row -> Stream.ofNullable(row.measures().get(title)))
                                .distinct()
                                .count()))
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(MOST_MEASURES)
                .map(Map.Entry::getKey)
                .toList();
        TextTable table = new TextTable(Streams.concat(
                        Streams.concat(settings.getFirst().keySet().stream(), Stream.of("States"), titles.stream())
                                .map(heading -> ">" + heading),
                        Stream.of("Verdict"))
                .toArray(String[]::new));
        Streams.forEachPair(
                settings.stream(),
                rows.stream(),
                (values, row) -> table.add(Streams.concat(
                                values.values().stream(),
                                Stream.of(row.states()),
                                titles.stream().map(title -> row.measures().getOrDefault(title, "-")),
                                Stream.of(row.verdict()))
                        .toArray(String[]::new)));
        return Streams.concat(
                        Stream.of(rows.getFirst().model() + ":"),
                        Streams.concat(
                                        rows.stream()
                                                .flatMap(row -> row.conditions().stream())
                                                .distinct(),
                                        table.lines().stream())
                                .map(line -> "  " + line))
                .map(Printable::line)
                .toList();
    }

    /** A value at which a trigger never comes has the best times of all, and only a warning says why. */
    private static String okWith(List<Warning> warnings) {
        return warnings.isEmpty()
                ? "ok"
                : "ok, but warns of "
                        + Wording.some(warnings.stream()
                                .map(warning -> warning.kind().allowance().word())
                                .distinct()
                                .toList());
    }

    private static String verdictOn(Result result) {
        List<String> findings =
                Findings.of(result).stream().map(Finding::rule).distinct().toList();
        return switch (result) {
            case Result.Unanswered none -> none.status().word() + ": " + none.error();
            case Result.Pending pending ->
                pending.status().word() + (pending.error() == null ? "" : ": " + pending.error());
            case Result.Judged judged
            when findings.isEmpty() -> VerdictText.isClean(judged) ? okWith(judged.warnings()) : VerdictText.of(judged);
            default -> "FAILS " + Wording.some(findings);
        };
    }
}
