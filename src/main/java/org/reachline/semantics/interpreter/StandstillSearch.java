package org.reachline.semantics.interpreter;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.platform.failure.NoVerdictException;

/**
 * Decides, exactly and for one state at a time, whether the line can ever move by itself again: whether some path of
 * switches and {@code anytime} steps leads to a step with a transition that falls due. It remembers recent answers. One
 * thread uses it at a time.
 *
 * <p>Its methods throw {@link NoVerdictException} if those paths are too many to follow.
 */
public final class StandstillSearch {
    private static final long WORK_OF_A_SEARCH = 200_000_000;
    private static final long REMEMBERED_BYTES = 4 << 20;
    /** A state that a search holds costs this much work for each byte, which limits its memory. */
    private static final int WORK_OF_A_BYTE = 4;

    private final Model model;
    private final Interpreter interpreter;
    private final Map<State, Boolean> known = new HashMap<>();
    /** For a state that is known to lead to movement, the next on its path unless it is the last. */
    private final Map<State, State> onward = new HashMap<>();

    private long knownBytes;
    private long workOfASearch = WORK_OF_A_SEARCH;

    public StandstillSearch(Model model, Interpreter interpreter) {
        this.model = model;
        this.interpreter = interpreter;
    }

    public StandstillSearch(Model model) {
        this(model, new Interpreter(model));
    }

    /** Returns the failure of a search that cannot settle the question. */
    public static NoVerdictException undecided() {
        return new NoVerdictException(
                NoVerdictException.Reason.TOO_MANY_PATHS,
                "too many states have only switches and anytime steps to judge no_standstill");
    }

    /** Lets no later search cost more than this much of a {@link SearchBudget}. */
    public void limitWork(long work) {
        workOfASearch = Math.min(WORK_OF_A_SEARCH, work);
    }

    /** Whether a state is no deadlock, and yet the line never moves by itself again. */
    public boolean isStandstill(State state) {
        return !interpreter.isDeadlock(state) && !canMove(state);
    }

    /** Whether some path from a state fires a transition that falls due. */
    public boolean canMove(State state) {
        if (knownBytes > REMEMBERED_BYTES) {
            known.clear();
            onward.clear();
            knownBytes = 0;
        }
        Boolean answer = known.get(state);
        if (answer != null) {
            return answer;
        }
        try {
            return interpreter.movesByItself(state) || (!isBlockedInEveryMode(state) && findsMovement(state));
        } catch (NoVerdictException failure) {
            throw failure.reason() == NoVerdictException.Reason.OVER_BUDGET ? undecided() : failure;
        }
    }

    /**
     * Returns the states of a path to one that moves by itself, or that has an open switch to movement outside the model.
     * {@link #canMove} has just found that the state can.
     */
    public Stream<State> pathToMovement(State state) {
        return Stream.iterate(state, Objects::nonNull, onward::get);
    }

    /** Settles most standstills without looking at any wait, however long the timers are. False if it cannot tell. */
    private boolean isBlockedInEveryMode(State start) {
        SearchBudget budget = new SearchBudget(workOfASearch);
        Set<Prospect> seen = new HashSet<>(List.of(new Prospect(start, new BitSet())));
        Queue<Prospect> pending = new ArrayDeque<>(seen);
        while (!pending.isEmpty()) {
            State state = pending.element().state();
            budget.spend(WORK_OF_A_BYTE * bytesOf(state));
            Prospect prospect = pending.remove()
                    .afterAnytimeSteps(model.configurations().get(state.configuration()), budget)
                    .orElse(null);
            if (prospect == null) {
                return false;
            }
            for (int index : interpreter.switchesFrom(state.configuration())) {
                Switch change = model.switches().get(index);
                if (change.leadsToMovement() && prospect.mayOpen(change)) {
                    return false;
                }
                if (change.target() != Switch.OUTSIDE && prospect.mayOpen(change)) {
                    Prospect next = prospect.after(change, interpreter.reconfigure(state, 0, index));
                    if (seen.add(next)) {
                        pending.add(next);
                    }
                }
            }
        }
        seen.forEach(prospect -> remember(prospect.state(), false));
        return true;
    }

    /** Searches breadth first. Only states that do not move by themselves are expanded. */
    private boolean findsMovement(State start) {
        SearchBudget budget = new SearchBudget(workOfASearch);
        Map<State, @Nullable State> parents = new HashMap<>();
        parents.put(start, null);
        Queue<State> pending = new ArrayDeque<>(List.of(start));
        while (!pending.isEmpty()) {
            State state = pending.remove();
            boolean found = interpreter.within(budget).anyEdge(state, edge -> {
                if (edge.leadsOutside()) {
                    return leadsToMovement(edge.move());
                }
                Boolean answer = known.get(edge.target());
                if (answer == null && !parents.containsKey(edge.target())) {
                    budget.spend(WORK_OF_A_BYTE * bytesOf(edge.target()));
                    parents.put(edge.target(), state);
                    pending.add(edge.target());
                    answer = interpreter.movesByItself(edge.target());
                }
                if (answer == null || !answer) {
                    return false;
                }
                onward.put(state, edge.target());
                knownBytes += bytesOf(edge.target());
                return true;
            });
            if (found) {
                for (State onPath = state; onPath != null; onPath = parents.get(onPath)) {
                    remember(onPath, true);
                    if (parents.get(onPath) != null) {
                        onward.put(parents.get(onPath), onPath);
                    }
                }
                return true;
            }
        }
        parents.keySet().forEach(state -> remember(state, false));
        return false;
    }

    private boolean leadsToMovement(Move move) {
        return move instanceof Move.Reconfigure change
                && model.switches().get(change.switchIndex()).leadsToMovement();
    }

    private void remember(State state, boolean canMove) {
        known.put(state, canMove);
        knownBytes += bytesOf(state);
    }

    private static long bytesOf(State state) {
        return State.heapBytes(state.marking().length);
    }
}
