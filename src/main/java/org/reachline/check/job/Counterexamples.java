package org.reachline.check.job;

import java.util.ArrayList;
import java.util.List;
import org.reachline.check.Counterexample;
import org.reachline.check.Witnesses;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.task.Goal;
import org.reachline.task.Witness;

/** Turns witnesses into counterexamples, but only after the plain interpreter has replayed them. */
record Counterexamples(Model model, Interpreter interpreter, Routes routes) {
    /** Throws {@link IllegalStateException} if the path is none, or does not end as the witness claims. */
    Counterexample of(Witness finding) {
        Witness whole = routes.fromStart(finding);
        new Witnesses(model, interpreter).verify(whole);
        Goal goal = finding.goal();
        Configuration configuration = model.configurations().get(goal.configuration());
        boolean deadlock = goal.kind() == Goal.Kind.DEADLOCK;
        return new Counterexample(
                deadlock ? Counterexample.Kind.DEADLOCK : Counterexample.Kind.INVARIANT,
                deadlock ? null : configuration.invariants().get(goal.index()).name(),
                configuration.name(),
                name(whole.moves()));
    }

    private List<Counterexample.Entry> name(List<Move> moves) {
        List<Counterexample.Entry> trace = new ArrayList<>();
        int current = model.initial();
        for (Move move : moves) {
            switch (move) {
                case Move.Fire(long delay, List<Integer> step) -> {
                    List<Transition> transitions =
                            model.configurations().get(current).transitions();
                    List<String> names = step.stream()
                            .map(index -> transitions.get(index).name())
                            .sorted()
                            .toList();
                    trace.add(new Counterexample.Entry(delay, names, null));
                }
                case Move.Reconfigure(long delay, int index) -> {
                    Switch change = model.switches().get(index);
                    trace.add(new Counterexample.Entry(delay, null, change.name()));
                    current = change.target();
                }
            }
        }
        return trace;
    }
}
