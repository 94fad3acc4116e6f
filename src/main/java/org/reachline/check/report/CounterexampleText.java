package org.reachline.check.report;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.text.WordUtils;
import org.reachline.check.Counterexample;
import org.reachline.model.Model;

/** Tells a counterexample step by step. Of a long one it tells the start and the end. */
final class CounterexampleText {
    private static final int FIRST_STEPS = 10;
    private static final int LAST_STEPS = 30;
    private static final int MOST_REASONS = 40;
    private static final int FIRED_WIDTH = 40;
    private static final int CHANGES_WIDTH = 60;

    private CounterexampleText() {}

    /** Tells the shortest few of some counterexamples, each after an empty line, and counts the rest. */
    static List<String> tell(List<Counterexample> counterexamples, int most, Supplier<Playback> playback) {
        List<String> lines = new ArrayList<>();
        counterexamples.stream()
                .sorted(Counterexample.shortestFirst())
                .limit(most)
                .forEach(counterexample -> {
                    lines.add("");
                    lines.add(heading(counterexample) + ":");
                    lines(playback, counterexample).forEach(line -> lines.add("  " + line));
                });
        if (counterexamples.size() > most) {
            lines.add("");
            lines.add(Wording.count(counterexamples.size() - most, "more counterexample")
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
                .formatted(title, Wording.count(counterexample.trace().size(), "step"), Wording.number(time));
    }

    static List<String> lines(Supplier<Playback> playback, Counterexample counterexample) {
        if (counterexample.traceLeftOut() != null) {
            return List.of(counterexample.traceLeftOut());
        }
        Model model;
        try {
            model = playback.get().model();
        } catch (UntoldStepsException untold) {
            return List.of("Its steps cannot be told here, but --traces writes them: " + untold.getMessage());
        }
        int resumeAt = counterexample.trace().size() - LAST_STEPS;
        TextTable table = new TextTable(">Step", ">Time", "Fired", "Places changed");
        Playback.End end = playback.get().play(counterexample, step -> {
            if (step.number() > resumeAt || step.number() <= FIRST_STEPS) {
                addRows(table, model, step);
            } else if (step.number() == resumeAt) {
                table.add(
                        "...",
                        "",
                        Wording.count(resumeAt - FIRST_STEPS, "step") + " left out",
                        "--traces writes them all");
            }
        });
        List<String> lines = new ArrayList<>(table.lines());
        List<String> reasons =
                end.fault() == null ? Endings.explain(model, counterexample, end.state()) : List.of(end.fault());
        lines.add("In the last state:");
        reasons.stream().limit(MOST_REASONS).forEach(reason -> lines.add("  " + reason));
        if (reasons.size() > MOST_REASONS) {
            lines.add("  and " + (reasons.size() - MOST_REASONS) + " more, which replay lists");
        }
        return lines;
    }

    private static void addRows(TextTable table, Model model, Step step) {
        List<String> changes = step.number() == 0
                ? List.of(Wording.some(Markings.describe(model, step.after())))
                : step.changes(model).stream().map(Markings::describe).toList();
        List<String> fired = wrap(step.action(), FIRED_WIDTH);
        List<String> changed = wrap(String.join(" ", changes), CHANGES_WIDTH);
        for (int row = 0; row < Math.max(fired.size(), changed.size()); row++) {
            table.add(
                    row == 0 ? Wording.number(step.number()) : "",
                    row == 0 ? Wording.number(step.time()) : "",
                    row < fired.size() ? fired.get(row) : "",
                    row < changed.size() ? changed.get(row) : "");
        }
    }

    private static List<String> wrap(String text, int width) {
        return WordUtils.wrap(text, width, "\n", false).lines().toList();
    }
}
