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
    private static final long WORK_OF_A_RESULT = 1_000_000_000;
    /** Holding a run costs this much for each place and transition, which limits their memory. */
    private static final long WORK_OF_AN_ELEMENT = 200;

    private final Interpreter interpreter;
    private final SearchBudget budget = new SearchBudget(WORK_OF_A_RESULT);
    private final Map<State, Optional<Jam>> runs = new HashMap<>();
    private final Map<Integer, WaitGraph> waits = new HashMap<>();

    public Jams(Interpreter interpreter) {
        this.interpreter = interpreter;
    }

    /** Returns the waits at which those of some instances end, once the line has run on from a state. */
    public List<Standstill> causes(State start, Predicate<Instance> concerned) {
        if (budget.workLeft() <= 0) {
            return List.of();
        }
        return Interruption.unlessInterrupted(() -> NoVerdictException.unlessOverBudget(() -> guess(start, concerned))
                        .orElse(List.of()))
                .orElse(List.of());
    }

    private List<Standstill> guess(State start, Predicate<Instance> concerned) {
        Configuration net = interpreter.model().configurations().get(start.configuration());
        return runs.computeIfAbsent(start, _ -> run(net, start))
                .map(jam -> jam.causes(
                        concerned,
                        waits.computeIfAbsent(
                                start.configuration(), _ -> new WaitGraph(Standstill.basicInstances(net))),
                        budget))
                .orElse(List.of());
    }

    /** A run may take half of the work that is left, so that one which is too hard leaves some for the others. */
    private Optional<Jam> run(Configuration net, State start) {
        budget.spend(
                WORK_OF_AN_ELEMENT * (net.places().size() + net.transitions().size()));
        long allowed = budget.workLeft() / 2;
        SearchBudget share = new SearchBudget(allowed);
        try {
            return Optional.of(new Jam(interpreter.within(share), start));
        } catch (NoVerdictException overBudget) {
            return Optional.empty();
        } finally {
            budget.renew(budget.workLeft() - allowed + share.workLeft());
        }
    }
}
