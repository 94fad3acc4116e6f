package org.reachline.testing;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.reachline.interpreter.Interpreter;
import org.reachline.interpreter.SearchBudget;
import org.reachline.interpreter.StateSearch;
import org.reachline.interpreter.TimeLockSearch;
import org.reachline.model.Model;
import org.reachline.task.Task;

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
