package org.reachline.report;

import java.util.ArrayList;
import java.util.List;
import org.reachline.check.Counterexample;
import org.reachline.model.Model;

/** Tells a counterexample step by step. Of a long one it tells the start and the end. */
final class CounterexampleText {
    private static final int FIRST_STEPS = 10;
    private static final int LAST_STEPS = 30;
    private static final int MOST_REASONS = 40;

    private CounterexampleText() {}

    static String heading(Counterexample counterexample) {
        long time = counterexample.trace().stream()
                .mapToLong(Counterexample.Entry::delay)
                .sum();
        return "%s, after %s, at time %s"
                .formatted(
                        Endings.title(counterexample),
                        Words.count(counterexample.trace().size(), "step"),
                        Words.number(time));
    }

    static List<String> lines(Model model, Counterexample counterexample) {
        int resumeAt = counterexample.trace().size() - LAST_STEPS;
        Table table = new Table(">Step", ">Time", "Fired", "Places changed");
        Playback.End end = new Playback(model).play(counterexample, step -> {
            if (step.number() > resumeAt || step.number() <= FIRST_STEPS) {
                addRow(table, model, step);
            } else if (step.number() == resumeAt) {
                table.add(
                        "...",
                        "",
                        Words.count(resumeAt - FIRST_STEPS, "step") + " left out",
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

    private static void addRow(Table table, Model model, Step step) {
        List<String> changes =
                step.changes(model).stream().map(Markings::describe).toList();
        table.add(
                Words.number(step.number()),
                Words.number(step.time()),
                step.action(),
                step.number() == 0 ? Words.some(Markings.describe(model, step.after())) : String.join(" ", changes));
    }
}
