package org.reachline.check.export;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.EndSearch;
import org.reachline.decide.KeepLoss;
import org.reachline.model.Claim;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.language.text.Allowance;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.property.ListedFuture;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.interpreter.TimeLockSearch;

/** Names the invariants and built-in properties that fail in a state, or are too hard to decide there. One thread uses it at a time. */
final class StateFindings {
    /** A question may always cost this much for each byte of its state, which pays for a search of a few states. */
    private static final int LEAST_WORK_OF_A_BYTE = 32;

    private final Model model;
    private final Marks marks;
    private final Interpreter interpreter;
    private final List<KeepLoss> losses;
    private final StandstillSearch standstills;
    private final LongPredicate timeLocks;

    /** What a question about each property may cost. Each that fails halves it, so that hard states do not stall the walk. */
    private final Map<Allowance, Long> work = new EnumMap<>(Allowance.class);

    private @Nullable ListedFuture future;

    /** Takes the test of a state's id for a time lock. */
    StateFindings(Model model, Marks marks, LongPredicate timeLocks) {
        this.model = model;
        this.marks = marks;
        interpreter = new Interpreter(model);
        losses = KeepLoss.in(model);
        standstills = new StandstillSearch(model, interpreter);
        this.timeLocks = timeLocks;
    }

    /** Whether a deadlock in this state's configuration is a planned end. */
    boolean endsAsPlanned(State state) {
        return marks.plannedEnds().contains(state.configuration());
    }

    List<String> in(long id, State state) {
        List<Invariant> invariants =
                model.configurations().get(state.configuration()).invariants();
        List<String> findings = new ArrayList<>();
        interpreter
                .violated(state)
                .forEach(index ->
                        findings.add("invariant " + invariants.get(index).name()));
        for (Allowance property : marks.failedProperties().get(state.configuration())) {
            long allowed = Math.max(
                    work.getOrDefault(property, TimeLockSearch.MOST_WORK),
                    LEAST_WORK_OF_A_BYTE * State.heapBytes(state.marking().length));
            Optional<Boolean> fails = NoVerdictException.unlessOverBudget(() -> fails(property, id, state, allowed));
            if (fails.isEmpty()) {
                work.put(property, allowed / 2);
                findings.add("undecided " + property.word());
            } else if (fails.orElseThrow()) {
                findings.add("property " + property.word());
            }
        }
        return findings;
    }

    private boolean fails(Allowance property, long id, State state, long allowed) {
        return switch (property) {
            case NO_STANDSTILL -> {
                standstills.limitWork(allowed);
                yield standstills.isStandstill(state) && mayMissAllEnds(state, allowed);
            }
            case NO_TIME_LOCK -> timeLocks.test(id);
            case KEEP_ALL_LOSES_NOTHING -> losses.stream().anyMatch(loss -> loss.occursIn(state));
            case NO_EVENT_LOST -> losesEvent(state, allowed);
            case FAIR_PATH_EXISTS -> marks.fairPaths().stream().anyMatch(claim -> lacksPath(claim, state, allowed));
            default -> throw new IllegalArgumentException(property.word() + " does not fail in a state");
        };
    }

    private boolean losesEvent(State state, long allowed) {
        List<Move> moves = new ArrayList<>();
        interpreter.within(new SearchBudget(allowed)).forEachEdgeAtBounds(state, edge -> moves.add(edge.move()));
        return marks.requiredEvents().stream()
                .anyMatch(event -> moves.stream().anyMatch(move -> event.isLostBy(state.configuration(), move)));
    }

    /** The claim says that no state without a path can be reached. States with near ids mostly share their future, so that is kept. */
    private boolean lacksPath(Claim claim, State state, long allowed) {
        if (!claim.scope().judges(state.configuration())
                || !(claim instanceof Claim.Holds holds
                        && holds.formula() instanceof StateFormula.Not(StateFormula.ExistsUntil reaching))) {
            return false;
        }
        if (future == null || !future.lists(state)) {
            future = new ListedFuture(interpreter, state, new SearchBudget(allowed));
        }
        return future.satisfies(state, reaching.goal(), claim.scope());
    }

    private boolean mayMissAllEnds(State standstill, long allowed) {
        return marks.plannedEnds().isEmpty()
                || new EndSearch(interpreter, marks.plannedEnds()::contains, new SearchBudget(allowed))
                        .mayMissAllEnds(standstill);
    }
}
