package org.reachline.semantics.interpreter;

import static org.reachline.semantics.interpreter.KnownMovement.bytesOf;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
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

    /** If the questions about all states visit more than this many each, a search backwards through sets is quicker. */
    private static final int STATES_OF_A_QUESTION = 32;
    /** A state that a search holds costs this much work for each byte, which limits its memory. */
    private static final int WORK_OF_A_BYTE = 4;

    private final Model model;
    private final Interpreter interpreter;
    private final KnownMovement known = new KnownMovement();

    /** The bytes of the states that searches may still expand, if they are {@link #rationed}. */
    private long allowanceBytes = 2 * WORK_OF_A_SEARCH / WORK_OF_A_BYTE;

    private boolean rationed;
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

    /** Keeps the work of all searches together in proportion to the number of questions. It is for a caller that has another way to the answer. */
    public StandstillSearch rationed() {
        rationed = true;
        return this;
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
        known.makeRoom();
        allowanceBytes += STATES_OF_A_QUESTION * bytesOf(state);
        Boolean answer = known.canMove(state);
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
     * {@link #canMove} has just found that the state can. Returns nothing for a long path, or one with {@code limit} states or more.
     */
    public Optional<List<State>> pathToMovement(State state, long limit) {
        return known.shortPath(state, (int) Math.min(limit, KnownMovement.LONG_PATH));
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
        seen.forEach(prospect -> known.addStuck(prospect.state()));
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
            allowanceBytes -= bytesOf(state);
            if (rationed && allowanceBytes < 0) {
                throw undecided();
            }
            List<State> beyond = new ArrayList<>();
            boolean found = interpreter.within(budget).anyEdge(state, edge -> {
                if (edge.leadsOutside()) {
                    return leadsToMovement(edge.move());
                }
                Boolean answer = known.canMove(edge.target());
                if (answer == null && !parents.containsKey(edge.target())) {
                    budget.spend(WORK_OF_A_BYTE * bytesOf(edge.target()));
                    parents.put(edge.target(), state);
                    pending.add(edge.target());
                    answer = interpreter.movesByItself(edge.target());
                }
                return answer != null && answer && beyond.add(edge.target());
            });
            if (found) {
                State next = beyond.isEmpty() ? null : beyond.getFirst();
                for (State onPath = state; onPath != null; onPath = parents.get(onPath)) {
                    known.addMoving(onPath, next);
                    next = onPath;
                }
                return true;
            }
        }
        parents.keySet().forEach(known::addStuck);
        return false;
    }

    private boolean leadsToMovement(Move move) {
        return move instanceof Move.Reconfigure change
                && model.switches().get(change.switchIndex()).leadsToMovement();
    }
}
