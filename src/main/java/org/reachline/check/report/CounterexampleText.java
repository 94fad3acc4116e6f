package org.reachline.check.report;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.text.WordUtils;
import org.reachline.check.Counterexample;
import org.reachline.model.Model;

/** Tells a counterexample step by step. Of a long one it tells the steps that lead to the finding, or else the start and the end. */
final class CounterexampleText {
    private static final int FIRST_STEPS = 10;
    private static final int LAST_STEPS = 30;
    private static final int MOST_REASONS = 40;
    private static final int MOST_REASONS_AFTER_A_FOLD = 8;
    private static final int MOST_FURTHER_FINDINGS = 200;
    private static final int FIRED_WIDTH = 40;
    private static final int CHANGES_WIDTH = 60;

    private CounterexampleText() {}

    /** Tells the shortest few paths, each after an empty line and with all the findings that it explains, and counts the rest. */
    static List<String> tell(List<Counterexample> counterexamples, int most, Supplier<Playback> playback) {
        List<String> lines = new ArrayList<>();
        int untold = counterexamples.size();
        for (FindingGroup group : FindingGroup.of(counterexamples, most, playback)) {
            lines.add("");
            lines.add(heading(group.first()) + ":");
            Iterables.concat(lines(playback, group.samePath()), group.others()).forEach(line -> lines.add("  " + line));
            untold -= group.size();
        }
        if (untold > 0) {
            lines.add("");
            lines.add(Wording.count(untold, "more counterexample")
                    + ": write them with --traces DIR and read them with replay.");
        }
        return lines;
    }

    static String heading(Counterexample counterexample) {
        return heading(Endings.title(counterexample), counterexample);
    }

    static String heading(String title, Counterexample counterexample) {
        if (counterexample.traceLeftOut() != null) {
            return title;
        }
        long time = counterexample.trace().stream()
                .mapToLong(Counterexample.Entry::delay)
                .sum();
        return "%s, after %s, at time %s"
                .formatted(
                        title,
                        Wording.count(counterexample.trace().size(), "step"),
                        Wording.time(time, counterexample.unit()));
    }

    static List<String> lines(Supplier<Playback> playback, Counterexample counterexample) {
        return lines(playback, List.of(counterexample));
    }

    /** Takes counterexamples that have one path. */
    private static List<String> lines(Supplier<Playback> playback, List<Counterexample> alike) {
        Counterexample counterexample = alike.getFirst();
        if (counterexample.traceLeftOut() != null) {
            return List.of(counterexample.traceLeftOut());
        }
        Model model;
        try {
            model = playback.get().model();
        } catch (UntoldStepsException untold) {
            return withEndings(
                    storedSteps(counterexample).lines(),
                    MOST_REASONS,
                    alike,
                    one -> one.loop() == null
                            ? List.of(untold.note())
                            : List.of(Endings.repeatsFrom(one.loop()), untold.note()));
        }
        TextTable table = new TextTable(">Step", ">Time", "Fired", "Places changed");
        LeadingSteps leading = LeadingSteps.of(playback.get(), counterexample).orElse(null);
        int firstShown = leading == null
                ? 0
                : leading.numbers().stream()
                        .skip(Math.max(0, leading.numbers().cardinality() - FIRST_STEPS - LAST_STEPS))
                        .findFirst()
                        .orElseThrow();
        Playback.End end = playback.get().play(counterexample, step -> {
            if (leading == null) {
                addUnlessLeftOut(table, counterexample, step.number(), () -> addRows(table, model, step));
            } else if (step.number() >= firstShown && leading.numbers().get(step.number())) {
                addRows(table, model, step);
            }
        });
        return withEndings(
                leading == null
                        ? table.lines()
                        : withFold(table, leading, counterexample.trace().size()),
                leading == null ? MOST_REASONS : MOST_REASONS_AFTER_A_FOLD,
                alike,
                one -> end.fault() == null ? Endings.explain(model, one, end.state()) : List.of(end.fault()));
    }

    private static List<String> withFold(TextTable table, LeadingSteps leading, int length) {
        int count = leading.numbers().cardinality();
        List<String> lines = new ArrayList<>(table.lines());
        lines.addFirst("Leading to it, %s of %s%s:"
                .formatted(
                        Wording.count(count, "step"),
                        Wording.some(leading.stations()),
                        count > FIRST_STEPS + LAST_STEPS
                                ? " (the last " + (FIRST_STEPS + LAST_STEPS) + " are shown)"
                                : ""));
        lines.add("Folded: %s, of %s. --traces writes them all."
                .formatted(Wording.count(length - count, "step"), leading.foldedInWords()));
        return lines;
    }

    private static List<String> withEndings(
            List<String> steps,
            int mostReasons,
            List<Counterexample> alike,
            Function<Counterexample, List<String>> ending) {
        List<String> lines = new ArrayList<>(steps);
        List<String> reasons = reasons(ending.apply(alike.getFirst()), mostReasons);
        lines.add("In the last state:");
        lines.addAll(reasons);
        for (Counterexample further : Iterables.limit(Iterables.skip(alike, 1), MOST_FURTHER_FINDINGS)) {
            lines.add("The same steps show: " + Endings.title(further));
            reasons(ending.apply(further), mostReasons).stream()
                    .filter(reason -> !reasons.contains(reason))
                    .forEach(lines::add);
        }
        if (alike.size() - 1 > MOST_FURTHER_FINDINGS) {
            lines.add("They also show " + Wording.count(alike.size() - 1 - MOST_FURTHER_FINDINGS, "further finding")
                    + ".");
        }
        return lines;
    }

    /** A result has each step's wait and what fired. Only the model tells what that changed. */
    private static TextTable storedSteps(Counterexample counterexample) {
        TextTable table = new TextTable(">Step", ">Time", "Fired", "");
        int count = 0;
        long time = 0;
        for (Counterexample.Entry entry : counterexample.trace()) {
            time += entry.delay();
            String[] row = {Wording.number(++count), Wording.time(time, counterexample.unit()), Step.action(entry), ""};
            addUnlessLeftOut(table, counterexample, count, () -> table.add(row));
        }
        return table;
    }

    private static void addUnlessLeftOut(TextTable table, Counterexample counterexample, int step, Runnable addRows) {
        int resumeAt = counterexample.trace().size() - LAST_STEPS;
        if (step > resumeAt || step <= FIRST_STEPS) {
            addRows.run();
        } else if (step == resumeAt) {
            table.add(
                    "...", "", Wording.count(resumeAt - FIRST_STEPS, "step") + " left out", "--traces writes them all");
        }
    }

    private static List<String> reasons(List<String> all, int most) {
        List<String> lines = new ArrayList<>();
        all.stream().limit(most).forEach(reason -> lines.add("  " + reason));
        if (all.size() > most) {
            lines.add("  and " + (all.size() - most) + " more, which replay lists");
        }
        return lines;
    }

    private static void addRows(TextTable table, Model model, Step step) {
        List<String> changes = step.number() == 0
                ? List.of(Wording.some(Markings.describe(model, step.after())))
                : step.changes(model).stream().map(Markings::describe).toList();
        boolean switched = step.entry() != null && step.entry().switchName() != null;
        String target = model.configurations().get(step.after().configuration()).name();
        List<String> fired = wrap(step.action() + (switched ? " to " + target : ""), FIRED_WIDTH);
        List<String> changed = wrap(String.join(" ", changes), CHANGES_WIDTH);
        for (int row = 0; row < Math.max(fired.size(), changed.size()); row++) {
            table.add(
                    row == 0 ? Wording.number(step.number()) : "",
                    row == 0 ? Wording.time(step.time(), model.unit()) : "",
                    row < fired.size() ? fired.get(row) : "",
                    row < changed.size() ? changed.get(row) : "");
        }
    }

    private static List<String> wrap(String text, int width) {
        return WordUtils.wrap(text, width, "\n", false).lines().toList();
    }
}
