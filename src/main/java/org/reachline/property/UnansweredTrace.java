package org.reachline.property;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiFunction;
import org.reachline.model.Claim;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** Tells whether a trace shows that the response of a {@code leads to} can be missing, late or early. */
final class UnansweredTrace {
    private final TraceStates trace;
    private final Claim.LeadsTo claim;
    private final BiFunction<StateFormula, Boolean, BitSet> possible;
    private final WaitMoves wait;
    private final int last;

    /** The positions at which a wait begins, if the state still lacks the response. */
    private final BitSet begun;

    private final BitSet waiting;
    private final BitSet continuing;

    /** {@code possible} gives the positions at which a formula has a value. */
    UnansweredTrace(TraceStates trace, Claim.LeadsTo claim, BiFunction<StateFormula, Boolean, BitSet> possible) {
        this.trace = trace;
        this.claim = claim;
        this.possible = possible;
        wait = WaitMoves.of(trace.interpreter().model(), claim);
        last = trace.last();
        if (wait.beginning() == null) {
            begun = possible.apply(claim.trigger(), true);
            begun.and(trace.where(state -> claim.scope().judges(state.configuration())));
        } else {
            begun = new BitSet();
            trace.whereMove(wait.beginning()::takes).stream().forEach(position -> begun.set(position + 1));
        }
        waiting = claim.endingStates()
                .map(ending -> possible.apply(ending, false))
                .orElseGet(() -> trace.where(_ -> true));
        continuing = trace.whereMove(wait.moves()::takes);
    }

    boolean isShown() {
        return isMissing() || hasNoBound() || isLate() || isEarly();
    }

    /** Whether the wait goes on for ever, on a path that counts. */
    boolean isMissing() {
        return isEndless() && trace.isFair(claim.scope()) && !switchesIdly();
    }

    private boolean hasNoBound() {
        return claim.limit() != Claim.LeadsTo.NO_LIMIT
                && isEndless()
                && (!trace.hasLoop() || trace.loopMoves().stream().anyMatch(move -> move.delay() > 0));
    }

    /** Whether a wait begins, and lasts through the loop or until the trace ends at rest. */
    private boolean isEndless() {
        int first = 1 + Math.max(waiting.previousClearBit(last), continuing.previousClearBit(last - 1));
        return begun.nextSetBit(first) >= 0 && (trace.hasLoop() ? first <= trace.loop() : trace.restsFrom(last));
    }

    private boolean isLate() {
        long waits = 0;
        for (int position = last - 1; position >= 0; position--) {
            waits = waiting.get(position) ? delay(position) + (continuing.get(position) ? waits : 0) : 0;
            if (begun.get(position) && waits > claim.limit()) {
                return true;
            }
        }
        return false;
    }

    private boolean isEarly() {
        if (claim.least() <= 0) {
            return false;
        }
        if (wait.answeredAtOnce() != null
                && !trace.whereMove(wait.answeredAtOnce()::takes).isEmpty()) {
            return true;
        }
        BitSet answered =
                claim.endingStates().map(ending -> possible.apply(ending, true)).orElseGet(BitSet::new);
        // The time up to the response, which counts no further than the least time.
        long waits = claim.least();
        for (int position = last; position >= 0; position--) {
            if (answered.get(position)) {
                waits = 0;
            } else if (position < last) {
                boolean isStep = trace.moves().get(position) instanceof Move.Fire;
                long rest = continuing.get(position) ? waits : isStep ? 0 : claim.least();
                waits = Math.min(claim.least(), delay(position) + rest);
            }
            if (begun.get(position) && waits < claim.least()) {
                return true;
            }
        }
        return false;
    }

    /** Whether the loop only switches, in no time, although the line can do something else. */
    private boolean switchesIdly() {
        if (!trace.hasLoop()
                || !trace.loopMoves().stream().allMatch(move -> move instanceof Move.Reconfigure && move.delay() == 0)
                || trace.restsFrom(trace.loop())) {
            return false;
        }
        State end = requireNonNull(trace.after(last));
        // The task that has built the loop knew only of the fairness in its own configurations.
        if (claim.scope().isLocal()
                || claim.scope().select(List.of(end.configuration())).hasFairness()) {
            return hasWayOut(end);
        }
        boolean outOfReach = possible.apply(StateFormula.existsFinally(claim.response()), false)
                .get(last);
        return !outOfReach && (!claim.scope().hasFairness() || hasWayOut(end));
    }

    /** Whether switches lead to a state that can do more than go on waiting by another switch. */
    private boolean hasWayOut(State start) {
        Interpreter interpreter = trace.interpreter();
        Set<State> seen = new HashSet<>(List.of(start));
        for (Queue<State> pending = new ArrayDeque<>(seen); !pending.isEmpty(); ) {
            State state = pending.remove();
            boolean answers = claim.endingStates().orElse(null) instanceof StateFormula.Marking marking
                    && marking.formulas().get(state.configuration()).holds(state.marking());
            if (answers
                    || interpreter.longestWait(state) > 0
                    || interpreter.anyEdge(state, edge -> !goesOnBySwitch(state, edge))) {
                return true;
            }
            interpreter.edges(state).stream()
                    .map(Edge::target)
                    .filter(seen::add)
                    .forEach(pending::add);
        }
        return false;
    }

    private boolean goesOnBySwitch(State source, Edge edge) {
        return edge.move() instanceof Move.Reconfigure && wait.moves().takes(source.configuration(), edge.move());
    }

    private long delay(int position) {
        return trace.moves().get(position).delay();
    }
}
