package org.reachline.semantics.warning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.State;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * Guesses the causes for all the failures of one result. The line is run once from each state, and all guesses share a
 * limit on their work. They are only hints, so one that is too much work or is interrupted names no cause. Not thread-safe.
 */
public final class Jams {
    private static final long WORK_OF_A_RUN = 40_000_000;
    private static final long WORK_OF_A_RESULT = 1_000_000_000;
    /** Following the waits costs this much for each place and transition, and so does holding a run. */
    private static final int WORK_OF_AN_ELEMENT = 200;

    private final Interpreter interpreter;
    private final Map<State, Optional<Jam>> runs = new HashMap<>();
    private long workLeft = WORK_OF_A_RESULT;

    public Jams(Interpreter interpreter) {
        this.interpreter = interpreter;
    }

    /** Returns the waits at which those of some instances end, once the line has run on from a state. */
    public List<Standstill> causes(State start, Predicate<Instance> concerned) {
        if (workLeft <= 0) {
            return List.of();
        }
        Configuration net = interpreter.model().configurations().get(start.configuration());
        workLeft -= (long) WORK_OF_AN_ELEMENT
                * (net.places().size() + net.transitions().size());
        return Interruption.unlessInterrupted(() -> {
                    Interruption.poll();
                    return runs.computeIfAbsent(start, this::run);
                })
                .flatMap(run -> run.map(jam -> jam.causes(concerned)))
                .orElse(List.of());
    }

    private Optional<Jam> run(State start) {
        SearchBudget budget = new SearchBudget(WORK_OF_A_RUN);
        try {
            return Optional.of(new Jam(interpreter.within(budget), start));
        } catch (NoVerdictException overBudget) {
            return Optional.empty();
        } finally {
            workLeft -= WORK_OF_A_RUN - budget.workLeft();
        }
    }
}
