package org.reachline.testing;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.reachline.model.Model;
import org.reachline.model.task.Task;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.StateSearch;
import org.reachline.semantics.interpreter.TimeLockSearch;

/** Finds a small task's time locks state by state. */
final class PlainTimeLocks {
    private PlainTimeLocks() {}

    /** Returns the configurations that have one. */
    static Set<Integer> configurations(Task task) {
        Model model = task.model();
        Set<Integer> locked = new HashSet<>();
        if (model.configurations().stream()
                .flatMapToLong(net -> Arrays.stream(net.clockStops()))
                .allMatch(stop -> stop == 0)) {
            return locked;
        }
        Interpreter interpreter = new Interpreter(model);
        SearchBudget endless = new SearchBudget(Long.MAX_VALUE);
        TimeLockSearch locks = new TimeLockSearch(model, interpreter, endless);
        new StateSearch(model, interpreter, endless).run(task.entries(), state -> {
            if (!locked.contains(state.configuration()) && locks.isTimeLock(state)) {
                locked.add(state.configuration());
            }
            return false;
        });
        return locked;
    }
}
