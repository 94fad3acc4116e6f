package org.reachline.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.check.KeepLoss;
import org.reachline.interpreter.Interpreter;
import org.reachline.interpreter.StandstillSearch;
import org.reachline.interpreter.TimeLockSearch;
import org.reachline.language.text.Allowance;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.State;

/** Names the invariants and built-in properties that fail in a state. One thread uses it at a time. */
final class StateFindings {
    private final Model model;
    private final Interpreter interpreter;
    private final List<KeepLoss> losses;
    private final @Nullable StandstillSearch standstills;
    private final boolean hasTimeLock;

    /** Of the properties, only those that are known to fail somewhere are looked for. */
    StateFindings(Model model, Set<String> failedProperties) {
        this.model = model;
        interpreter = new Interpreter(model);
        losses = failedProperties.contains(KeepLoss.PROPERTY) ? KeepLoss.in(model) : List.of();
        standstills = failedProperties.contains(Allowance.NO_STANDSTILL.word())
                ? new StandstillSearch(model, interpreter)
                : null;
        hasTimeLock = failedProperties.contains(Allowance.NO_TIME_LOCK.word());
    }

    List<String> in(State state) {
        List<Invariant> invariants =
                model.configurations().get(state.configuration()).invariants();
        List<String> findings = new ArrayList<>();
        interpreter
                .violated(state)
                .forEach(index ->
                        findings.add("invariant " + invariants.get(index).name()));
        if (standstills != null && standstills.isStandstill(state)) {
            findings.add("property " + Allowance.NO_STANDSTILL.word());
        }
        if (hasTimeLock && new TimeLockSearch(model, interpreter).isTimeLock(state)) {
            findings.add("property " + Allowance.NO_TIME_LOCK.word());
        }
        if (losses.stream().anyMatch(loss -> loss.occursIn(state))) {
            findings.add("property " + KeepLoss.PROPERTY);
        }
        return findings;
    }
}
