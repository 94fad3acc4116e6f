package org.reachline.property;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Claim;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.FutureBound;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.SearchBudget;

/**
 * Holds the trace of a claim against the plain interpreter: that it is a path, that its loop closes, and that it shows
 * the claim to fail, or ends in a counted state. What a formula says of all paths from a state is checked by
 * listing them, or else by a {@link FutureBound}. Where neither can tell, a trace can be without a fault and yet not confirmed. Not thread-safe.
 */
public final class TraceCheck {
    private final Interpreter interpreter;
    private final Claim claim;
    private final TraceStates whole;

    /** The part that shows the claim to fail. For a local formula, it begins where its configuration is last entered. */
    private TraceStates trace;

    private int last;

    /** All states that are reachable from some state of the trace, if they are few enough. */
    private @Nullable InterpretedSets listed;

    private @Nullable FormulaSets formulas;

    /** What may follow the last state, if its states are not listed. */
    private @Nullable FutureBound future;

    /** Whether what is not known about a state counts for the trace. */
    private boolean lenient;

    /** The trace is whole. */
    public TraceCheck(Interpreter interpreter, Claim claim, Verdict.Trace checked) {
        this.interpreter = interpreter;
        this.claim = claim;
        State start = State.declared(interpreter.model(), checked.entry());
        whole = new TraceStates(interpreter, start, checked.moves(), checked.loop(), claim instanceof Claim.LeadsTo);
        trace = whole;
        last = whole.last();
    }

    /** Whether a claim's {@code fair} and {@code rare} lines leave a loop from some state. That is quicker to tell than a whole trace's fault. */
    public static boolean isFairLoop(Interpreter interpreter, Claim claim, State start, List<Move> loop) {
        return !claim.scope().hasFairness() || new TraceStates(interpreter, start, loop, 0, true).isFair(claim.scope());
    }

    /** Returns why the trace does not hold, or null. It lists states with at most this much of a {@link SearchBudget}, and in half of the heap. */
    public @Nullable String fault(long work) {
        State end = whole.after(whole.last());
        if (end == null) {
            return "an entry is not an edge";
        }
        int loop = whole.loop();
        if (whole.hasLoop() && (loop < 0 || loop >= whole.last() || !end.equals(whole.after(loop)))) {
            return "the last state is not the one from which the loop begins";
        }
        if (claim instanceof Claim.Holds && claim.scope().isLocal()) {
            int entered = whole.whereMove((_, move) -> move instanceof Move.Reconfigure)
                    .length();
            if (!claim.scope().judges(end.configuration()) || (whole.hasLoop() && loop < entered)) {
                return "it does not end in the property's configuration";
            }
            trace = whole.from(entered);
            last = trace.last();
        }
        if (work > 0 && Stream.of(trace.start(), end).distinct().noneMatch(start -> list(start, work / 2))) {
            future = NoVerdictException.unlessOverBudget(
                            () -> new FutureBound(interpreter.model(), end, new SearchBudget(work)))
                    .orElse(null);
        }
        lenient = true;
        return whyNotShown();
    }

    /** Whether a trace without a {@link #fault} shows that the response of a {@code leads to} need not come at all. */
    public boolean showsNoResponse() {
        return claim instanceof Claim.LeadsTo leads && new UnansweredTrace(trace, leads, this::possible).isMissing();
    }

    /** Whether a trace in which {@link #fault} has found none rests on nothing that is not known. */
    public boolean isConfirmed() {
        lenient = false;
        return whyNotShown() == null;
    }

    private @Nullable String whyNotShown() {
        return switch (claim) {
            case Claim.Holds holds ->
                shown(holds.formula(), false).get(0) ? null : "it does not show that the formula is false";
            case Claim.LeadsTo leads ->
                new UnansweredTrace(trace, leads, this::possible).isShown()
                        ? null
                        : "it does not show that the response can be %slate or missing"
                                .formatted(leads.least() > 0 ? "early, " : "");
            case Claim.Count count ->
                possible(count.formula(), true).get(last) ? null : "the formula is false in the last state";
            case Claim.Free _ -> "the job confirms a built-in fault in other ways";
            case Claim.Bound _ -> "a bound has no trace";
        };
    }

    private boolean list(State start, long work) {
        try {
            InterpretedSets sets = new InterpretedSets(
                    interpreter,
                    List.of(start),
                    new SearchBudget(work),
                    new SearchBudget(Runtime.getRuntime().maxMemory() / 2));
            listed = sets;
            formulas = new FormulaSets(
                    interpreter.model(), claim.scope(), new SetAlgebra(sets, new AtomicInteger()::incrementAndGet));
            return true;
        } catch (NoVerdictException tooMany) {
            return false;
        }
    }

    /** A local formula sees no switches. */
    private boolean isDeadlock(State state) {
        return claim.scope().isLocal() ? !interpreter.hasStep(state) : interpreter.isDeadlock(state);
    }

    /** Returns the positions from which the rest of the trace may be the reason why a formula has a value. */
    private BitSet shown(StateFormula formula, boolean value) {
        if (!CtlCheck.hasPath(formula, value)) {
            return possible(formula, value);
        }
        return switch (formula) {
            case StateFormula.Not not -> shown(not.operand(), !value);
            case StateFormula.And and ->
                value
                        ? shownAmong(and.operands())
                        : union(and.operands().stream().map(operand -> shown(operand, false)));
            case StateFormula.ExistsNext next -> shown(next.operand(), true).get(1, last + 1);
            case StateFormula.ExistsUntil until -> until(possible(until.through(), true), shown(until.goal(), true));
            case StateFormula.AllUntil until -> {
                BitSet waiting = possible(until.goal(), false);
                BitSet stopped = possible(until.through(), false);
                stopped.and(waiting);
                yield union(Stream.of(endless(waiting), until(waiting, stopped)));
            }
            default -> possible(formula, value);
        };
    }

    /** Returns the positions from which the trace shows one formula of several to be true, and the others may be true. */
    private BitSet shownAmong(List<StateFormula> operands) {
        BitSet oneLacks = new BitSet();
        BitSet severalLack = new BitSet();
        BitSet shown = new BitSet();
        BitSet shownThoughLacking = new BitSet();
        for (StateFormula operand : operands) {
            BitSet lacking = complement(possible(operand, true));
            if (CtlCheck.hasPath(operand, true)) {
                BitSet followed = shown(operand, true);
                shown.or(followed);
                followed.and(lacking);
                shownThoughLacking.or(followed);
            }
            BitSet again = (BitSet) lacking.clone();
            again.and(oneLacks);
            severalLack.or(again);
            oneLacks.or(lacking);
        }
        shown.andNot(oneLacks);
        shown.or(shownThoughLacking);
        shown.andNot(severalLack);
        return shown;
    }

    /** Returns the positions at which a formula has a value or, if lenient, is not known to lack it. */
    private BitSet possible(StateFormula formula, boolean value) {
        return switch (formula) {
            case StateFormula.Marking marking ->
                where(state -> marking.formulas().get(state.configuration()).holds(state.marking()) == value);
            case StateFormula.Fires fires ->
                where(state -> interpreter.canFire(state, fires.transitions().get(state.configuration())) == value);
            case StateFormula.FiresUnless either -> possible(either.asStates(), value);
            case StateFormula.Deadlock _ -> where(state -> isDeadlock(state) == value);
            case StateFormula.Not not -> possible(not.operand(), !value);
            case StateFormula.And and -> {
                Stream<BitSet> operands = and.operands().stream().map(operand -> possible(operand, value));
                yield value ? complement(union(operands.map(this::complement))) : union(operands);
            }
            case StateFormula.ExistsNext _ -> byListing(formula, value);
            case StateFormula.ExistsUntil until -> untilPossible(formula, until.goal(), value);
            case StateFormula.AllUntil until -> untilPossible(formula, until.goal(), value);
        };
    }

    private BitSet untilPossible(StateFormula formula, StateFormula goal, boolean value) {
        BitSet possible = byListing(formula, value);
        if (!value) {
            possible.and(possible(goal, false));
        }
        if (future != null && !future.mayCome(goal)) {
            possible.set(last, !value);
        }
        return possible;
    }

    private BitSet byListing(StateFormula formula, boolean value) {
        InterpretedSets sets = listed;
        if (sets == null) {
            return lenient ? complement(new BitSet()) : new BitSet();
        }
        int satisfying = requireNonNull(formulas).satisfying(formula);
        return where(state ->
                sets.lists(state) ? sets.members(satisfying, List.of(state)).get(0) == value : lenient);
    }

    /** Returns the positions from which a fair path stays among some for ever: in the loop, or because it may end with the trace. */
    private BitSet endless(BitSet among) {
        int first = among.previousClearBit(last) + 1;
        BitSet endless = new BitSet();
        boolean lasts = trace.hasLoop()
                ? first <= trace.loop()
                : trace.restsFrom(last) || isDeadlock(requireNonNull(trace.after(last)));
        if (lasts && trace.isFair(claim.scope())) {
            endless.set(first, last + 1);
        }
        return endless;
    }

    private BitSet until(BitSet through, BitSet goal) {
        BitSet found = (BitSet) goal.clone();
        for (int position = last - 1; position >= 0; position--) {
            found.set(position, goal.get(position) || (through.get(position) && found.get(position + 1)));
        }
        return found;
    }

    private static BitSet union(Stream<BitSet> sets) {
        return sets.collect(BitSet::new, BitSet::or, BitSet::or);
    }

    private BitSet complement(BitSet positions) {
        positions.flip(0, last + 1);
        return positions;
    }

    private BitSet where(Predicate<State> wanted) {
        return trace.where(wanted);
    }
}
