package org.reachline.cli.simulation;

import java.io.PrintWriter;
import java.util.List;
import org.reachline.check.Counterexample;
import org.reachline.check.report.Endings;
import org.reachline.check.report.InstanceFilter;
import org.reachline.check.report.Markings;
import org.reachline.check.report.Printable;
import org.reachline.check.report.Step;
import org.reachline.check.report.TextTable;
import org.reachline.check.report.Wording;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.semantics.interpreter.Choice;

/** Prints a simulation's steps, its present state and what can happen next. */
record SimulationView(SimulatedRun run, PrintWriter out) {
    /** No more are listed, or searched for a name. */
    static final int MOST_CHOICES = 1_000;

    void step(Step step) {
        Model model = run.model();
        List<String> changes =
                step.changes(model).stream().map(Markings::describe).toList();
        boolean switched = step.entry() != null && step.entry().fire() == null;
        print("Step %s, time %s: %s%s  %s"
                .formatted(
                        step.number(),
                        model.time(step.time()),
                        step.action(),
                        switched ? " to " + run.configuration().name() : "",
                        String.join(" ", changes))
                .strip());
    }

    /** Shows the marked places of some instances, or of all if none is named. */
    void state(List<String> instances) {
        Step last = run.last();
        InstanceFilter filter = InstanceFilter.of(run.model(), instances);
        print("In %s after %s, at time %s: %s"
                .formatted(
                        run.configuration().name(),
                        Wording.count(last.number(), "step"),
                        run.model().time(last.time()),
                        String.join(" ", Markings.describe(run.model(), last.after(), filter))));
    }

    void findings() {
        List<Counterexample> findings = run.findings();
        for (Counterexample found : findings) {
            print(Endings.title(found) + ":");
            if (found.endsInLostEvent()) {
                run.lostEvents()
                        .forEach(event -> print("  %s: %s does not react to %s"
                                .formatted(event.location(), event.receiver(), event.input())));
            } else {
                Endings.explain(run.model(), found, run.last().after()).forEach(reason -> print("  " + reason));
            }
        }
        if (findings.isEmpty() && run.isDeadlock()) {
            print("The line has come to a planned end.");
        }
    }

    void choices() {
        List<Choice> choices = run.choices(MOST_CHOICES);
        TextTable table = new TextTable(">No.", "After", "Possible");
        for (int index = 0; index < choices.size(); index++) {
            table.add(Integer.toString(index + 1), waits(choices.get(index)), action(choices.get(index)));
        }
        if (!choices.isEmpty()) {
            table.lines().forEach(line -> print("  " + line));
        }
        if (choices.size() == MOST_CHOICES) {
            print("  There may be more. To fire one of those, name all its transitions and its wait.");
        }
    }

    String waits(Choice choice) {
        String first = run.model().time(choice.earliest().delay());
        return choice.latest() == choice.earliest().delay()
                ? first
                : first + ".." + run.model().time(choice.latest());
    }

    String action(Choice choice) {
        Model model = run.model();
        return choice.earliest() instanceof Move.Reconfigure(long _, int index)
                ? "switch %s to %s"
                        .formatted(
                                model.switches().get(index).name(),
                                model.configurations()
                                        .get(model.switches().get(index).target())
                                        .name())
                : String.join(", ", entry(choice).names());
    }

    Counterexample.Entry entry(Choice choice) {
        return Counterexample.Entry.of(run.model(), run.last().after().configuration(), choice.earliest());
    }

    /** Walks, and shows each step and how the walk has ended. */
    void walk(int steps, long seed) {
        if (run.walk(steps, seed, this::step) < steps && run.findings().isEmpty() && !run.isDeadlock()) {
            print("The walk has ended early, since the line only switches or a place cannot hold more tokens.");
        }
        findings();
    }

    void print(String line) {
        out.println(Printable.line(line));
    }
}
