package org.reachline.export;

import java.util.ArrayList;
import java.util.List;
import org.reachline.check.EndSearch;
import org.reachline.check.KeepLoss;
import org.reachline.interpreter.Interpreter;
import org.reachline.interpreter.SearchBudget;
import org.reachline.interpreter.StandstillSearch;
import org.reachline.interpreter.TimeLockSearch;
import org.reachline.language.text.Allowance;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.State;

/** Names the invariants and built-in properties that fail in a state. One thread uses it at a time. */
final class StateFindings {
    private final Model model;
    private final Marks marks;
    private final Interpreter interpreter;
    private final List<KeepLoss> losses;
    private final StandstillSearch standstills;

    StateFindings(Model model, Marks marks) {
        this.model = model;
        this.marks = marks;
        interpreter = new Interpreter(model);
        losses = KeepLoss.in(model);
        standstills = new StandstillSearch(model, interpreter);
    }

    /** Whether a deadlock in this state's configuration is a planned end. */
    boolean endsAsPlanned(State state) {
        return marks.plannedEnds().contains(state.configuration());
    }

    List<String> in(State state) {
        List<Invariant> invariants =
                model.configurations().get(state.configuration()).invariants();
        List<String> findings = new ArrayList<>();
        interpreter
                .violated(state)
                .forEach(index ->
                        findings.add("invariant " + invariants.get(index).name()));
        for (Allowance property : marks.failedProperties().get(state.configuration())) {
            if (fails(property, state)) {
                findings.add("property " + property.word());
            }
        }
        return findings;
    }

    private boolean fails(Allowance property, State state) {
        return switch (property) {
            case NO_STANDSTILL -> standstills.isStandstill(state) && mayMissAllEnds(state);
            case NO_TIME_LOCK -> new TimeLockSearch(model, interpreter).isTimeLock(state);
            case KEEP_ALL_LOSES_NOTHING -> losses.stream().anyMatch(loss -> loss.occursIn(state));
            default -> false;
        };
    }

    private boolean mayMissAllEnds(State standstill) {
        return marks.plannedEnds().isEmpty()
                || new EndSearch(interpreter, marks.plannedEnds()::contains, new SearchBudget(EndSearch.MOST_WORK))
                        .mayMissAllEnds(standstill);
    }
}
