package org.reachline.semantics.interpreter;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.platform.concurrent.Interruption;

/**
 * Gives the edges of a model's states as the language defines them. Idle time is jumped over, so a long timer costs
 * nothing. Firing throws {@link NoVerdictException} if a place would overflow. Its work can be
 * {@link Interruption interrupted}. Thread-safe.
 */
public final class Interpreter {
    /** Each pass over a long wait looks at this many times as many moments as the one before. */
    private static final int REFINEMENT = 32;

    private final Model model;
    private final List<Supplier<InterpretedNet>> nets;
    private final List<List<Integer>> switchesFrom;
    private final @Nullable SearchBudget budget;

    public Interpreter(Model model) {
        this.model = model;
        budget = null;
        nets = new ArrayList<>();
        switchesFrom = model.switchesBySource();
        model.configurations()
                .forEach(configuration -> nets.add(Suppliers.memoize(() -> new InterpretedNet(configuration))));
    }

    private Interpreter(Interpreter plain, SearchBudget budget) {
        model = plain.model;
        nets = plain.nets;
        switchesFrom = plain.switchesFrom;
        this.budget = budget;
    }

    /** Returns an interpreter for one thread, which lists edges only while a budget lasts, and then throws. */
    public Interpreter within(SearchBudget limit) {
        return new Interpreter(this, limit);
    }

    public Model model() {
        return model;
    }

    public State initial() {
        return State.declared(model, model.initial());
    }

    /**
     * Returns the edges that leave a state: steps by rising wait, then switches. A long wait or a wide step has
     * billions, so only an interpreter {@link #within} a budget may be asked about a user's model.
     */
    public List<Edge> edges(State state) {
        return firstEdges(state, Integer.MAX_VALUE);
    }

    /** Returns the first {@link #edges} of a state, up to a positive limit. */
    public List<Edge> firstEdges(State state, int limit) {
        List<Edge> edges = new ArrayList<>();
        anyEdge(state, edge -> edges.add(edge) && edges.size() >= limit);
        return edges;
    }

    /** Returns the first of those {@link #edges} that are steps which some transitions start, up to a positive limit. */
    public List<Edge> firstSteps(State state, IntPredicate mayStart, int limit) {
        List<Edge> steps = new ArrayList<>();
        anyStep(state, mayStart, WaitChoice.ALL, lastMoment(state), edge -> steps.add(edge) && steps.size() >= limit);
        return steps;
    }

    /** Visits the {@link #edges} of a state without holding them all. */
    public void forEachEdge(State state, Consumer<Edge> visitor) {
        anyEdge(state, edge -> {
            visitor.accept(edge);
            return false;
        });
    }

    /**
     * Visits the edges of a state at the first and last moment of the wait and of each transition's window, and just after
     * a window. They have every step and switch that any edge has, however long the waits are.
     */
    public void forEachEdgeAtBounds(State state, Consumer<Edge> visitor) {
        anyEdge(state, WaitChoice.among(bounds(state)), edge -> {
            visitor.accept(edge);
            return false;
        });
    }

    /**
     * Shows all edges of a state to a test, some several times, until it accepts one. Those at and just before the bounds
     * of windows come first, and then ever closer moments, so a long wait is seldom gone through.
     */
    public boolean anyEdgeBoundsFirst(State state, Predicate<Edge> wanted) {
        NavigableSet<Long> bounds = bounds(state);
        bounds.addAll(bounds.stream().map(bound -> bound - 1).toList());
        boolean found = anyEdge(state, WaitChoice.among(bounds), wanted);
        for (long stride = lastMoment(state); !found && stride > 1; ) {
            stride = Math.ceilDiv(stride, REFINEMENT);
            found = anyEdge(state, WaitChoice.multiplesOf(stride), wanted);
        }
        return found;
    }

    /**
     * Returns up to so many steps and switches of a state, each with the waits after which it can be taken. A switch can be
     * {@link #followAtAnyMoment taken at any moment}. If the limit is reached, a step may have later moments too.
     */
    public List<Choice> choices(State state, int limit) {
        long lastMoment = lastMoment(state);
        NavigableSet<Long> bounds = bounds(state);
        bounds.add(lastMoment + 1);
        List<Choice> switches = switchesFrom.get(state.configuration()).stream()
                .filter(index -> isOpen(state, index))
                .limit(limit)
                .map(index -> new Choice(new Move.Reconfigure(0, index), lastMoment))
                .toList();
        List<Choice> choices = new ArrayList<>();
        Map<Move, Integer> positions = new HashMap<>();
        anyStep(state, _ -> true, WaitChoice.among(bounds), lastMoment, edge -> {
            Move step = edge.move();
            // The steps change only at the bounds.
            long latest = requireNonNull(bounds.higher(step.delay())) - 1;
            Integer known = positions.get(step.withDelay(0));
            if (known != null && choices.get(known).latest() == step.delay() - 1) {
                choices.set(known, new Choice(choices.get(known).earliest(), latest));
            } else if (choices.size() + switches.size() < limit) {
                positions.put(step.withDelay(0), choices.size());
                choices.add(new Choice(step, latest));
            } else {
                return true;
            }
            return false;
        });
        choices.addAll(switches);
        return choices;
    }

    /** Shows the edges of a state that are switches to a test, until it accepts one. */
    public boolean anySwitch(State state, Predicate<Edge> wanted) {
        return anySwitch(state, WaitChoice.ALL, lastMoment(state), wanted);
    }

    /**
     * Returns the label of the first edge that joins two states. The steps change only at the bounds of windows, so that
     * edge leaves at one of those, or just when a clock gets the value that it has in the target.
     */
    public Optional<Move> moveBetween(State source, State target) {
        return moveBetween(source, target, _ -> true);
    }

    /** Does the same among the steps and switches that a test accepts, whatever their waits. */
    public Optional<Move> moveBetween(State source, State target, Predicate<Move> taken) {
        NavigableSet<Long> waits = bounds(source);
        if (source.configuration() == target.configuration()) {
            for (int place = 0; place < source.clocks().length; place++) {
                waits.add(target.clocks()[place] - source.clocks()[place]);
            }
        }
        for (int index : switchesFrom.get(source.configuration())) {
            Switch change = model.switches().get(index);
            if (change.target() == target.configuration()) {
                change.kept()
                        .forEach(kept -> waits.add(target.clocks()[kept.target()] - source.clocks()[kept.source()]));
            }
        }
        List<Move> found = new ArrayList<>();
        Predicate<Edge> wanted =
                edge -> edge.target().equals(target) && taken.test(edge.move()) && found.add(edge.move());
        long lastMoment = lastMoment(source);
        if (source.configuration() != target.configuration()
                || !anyStep(
                        source, starter -> mayLeadTo(starter, target), WaitChoice.among(waits), lastMoment, wanted)) {
            anySwitch(source, WaitChoice.among(waits), lastMoment, wanted);
        }
        return found.stream().findFirst();
    }

    /** Returns the first step after just this wait that a test accepts, among those that some transitions start. */
    public Optional<Move> stepAfter(State state, long delay, IntPredicate mayStart, Predicate<Move> wanted) {
        List<Move> found = new ArrayList<>();
        anyStep(
                state,
                mayStart,
                wait -> wait <= delay ? delay : Window.NEVER,
                lastMoment(state),
                edge -> wanted.test(edge.move()) && found.add(edge.move()));
        return found.stream().findFirst();
    }

    /** After a step, the tokens that it has put are still there. */
    private boolean mayLeadTo(int transition, State target) {
        return net(target).transition(transition).puts().stream()
                .allMatch(put -> target.marking()[put.place()] >= put.weight());
    }

    /**
     * Returns each open switch after the longest wait, if an edge gives its target after a shorter one. So these are no
     * edges, but they tell how long a path can take. A state at rest has none.
     */
    public List<Edge> lateSwitches(State state) {
        long wait = longestWait(state);
        return switchesFrom.get(state.configuration()).stream()
                .filter(index -> wait != Window.NEVER && isOpen(state, index) && wait > timeToSettle(state, index))
                .map(index -> new Edge(new Move.Reconfigure(wait, index), reconfigure(state, wait, index)))
                .toList();
    }

    private NavigableSet<Long> bounds(State state) {
        InterpretedNet net = net(state);
        NavigableSet<Long> bounds = new TreeSet<>(List.of(0L, lastMoment(state)));
        for (int transition = 0; net.hasTransition(transition); transition++) {
            Window window = Window.of(net, transition, state);
            if (window.opens() != Window.NEVER) {
                bounds.add(window.opens());
                if (window.closes() != Window.NEVER) {
                    bounds.addAll(List.of(window.closes(), window.closes() + 1));
                }
            }
        }
        return bounds;
    }

    /** Returns the target of the edge with this label, if there is one. The other edges are not computed. */
    public Optional<State> follow(State state, Move move) {
        Interruption.poll();
        if (move.delay() < 0 || (move.delay() > 0 && move.delay() > lastMoment(state))) {
            return Optional.empty();
        }
        return switch (move) {
            case Move.Fire(long delay, List<Integer> step) -> {
                boolean isStep = new Moment(net(state), state, delay)
                        .isStep(step, model.rules().firing());
                yield isStep ? Optional.of(net(state).fire(state, delay, step)) : Optional.empty();
            }
            case Move.Reconfigure(long delay, int index) ->
                index >= 0
                                && index < model.switches().size()
                                && isOpen(state, index)
                                && delay <= timeToSettle(state, index)
                        ? Optional.of(reconfigure(state, delay, index))
                        : Optional.empty();
        };
    }

    /** Like {@link #follow}, but a switch may be taken at any moment of the wait, not only the first that gives its target. */
    public Optional<State> followAtAnyMoment(State state, Move move) {
        return move instanceof Move.Reconfigure(long delay, int index)
                        && delay <= lastMoment(state)
                        && index >= 0
                        && index < model.switches().size()
                        && isOpen(state, index)
                ? follow(state, move.withDelay(Math.min(delay, timeToSettle(state, index))))
                : follow(state, move);
    }

    /** Returns the target of a move that is known to be {@link #followAtAnyMoment possible}, which is several times quicker. */
    public State followAgain(State state, Move move) {
        Interruption.poll();
        return switch (move) {
            case Move.Fire(long delay, List<Integer> step) -> net(state).fire(state, delay, step);
            case Move.Reconfigure(long delay, int index) -> reconfigure(state, delay, index);
        };
    }

    /** Whether an edge from a state fires one of some transitions. The edges are not listed. */
    public boolean canFire(State state, List<Integer> transitions) {
        if (transitions.stream()
                .allMatch(one -> Window.of(net(state), one, state).opens() == Window.NEVER)) {
            return false;
        }
        return bounds(state).headSet(lastMoment(state), true).stream()
                .map(delay -> new Moment(net(state), state, delay))
                .anyMatch(moment ->
                        new CauseSearch(moment, model.rules().firing(), () -> spend(state)).anyFires(transitions));
    }

    /** Follows moves from a state until they end or one is no edge. */
    public Replay replay(State start, List<Move> moves) {
        State state = start;
        int taken = 0;
        for (Move move : moves) {
            Optional<State> next = state.configuration() == Switch.OUTSIDE ? Optional.empty() : follow(state, move);
            if (next.isEmpty()) {
                return new Replay(state, taken, false);
            }
            state = next.get();
            taken++;
        }
        return new Replay(state, taken, true);
    }

    public boolean isDeadlock(State state) {
        return switchesFrom.get(state.configuration()).stream().noneMatch(index -> isOpen(state, index))
                && Arrays.stream(net(state).spontaneous())
                        .allMatch(transition ->
                                Window.of(net(state), transition, state).opens() == Window.NEVER);
    }

    /** Whether an edge from a state is a step. */
    public boolean hasStep(State state) {
        long lastMoment = lastMoment(state);
        return Arrays.stream(net(state).spontaneous())
                .anyMatch(transition -> Window.of(net(state), transition, state).opens() <= lastMoment);
    }

    /** Whether an edge from a state fires a transition that falls due. */
    boolean movesByItself(State state) {
        InterpretedNet net = net(state);
        long opens = Window.NEVER;
        for (int transition : net.fallingDue()) {
            opens = Math.min(opens, Window.of(net, transition, state).opens());
        }
        return opens == 0 || (opens != Window.NEVER && !isUrgent(state));
    }

    List<Integer> switchesFrom(int configuration) {
        return switchesFrom.get(configuration);
    }

    /** Returns the indexes of the invariants of a state's configuration that are false in it, ascending. */
    public List<Integer> violated(State state) {
        List<Invariant> invariants =
                model.configurations().get(state.configuration()).invariants();
        return IntStream.range(0, invariants.size())
                .filter(index -> !invariants.get(index).formula().holds(state.marking()))
                .boxed()
                .toList();
    }

    /** Returns the wait after which time cannot pass, or {@code Long.MAX_VALUE} if the state is at rest. */
    public long longestWait(State state) {
        InterpretedNet net = net(state);
        long wait = isUrgent(state) ? 0 : Window.NEVER;
        for (int transition : net.fallingDue()) {
            wait = Math.min(
                    wait, Window.of(net, transition, state).due(model.rules().timing()));
        }
        return wait;
    }

    boolean isUrgent(State state) {
        for (int index : switchesFrom.get(state.configuration())) {
            if (model.switches().get(index).urgent() && isOpen(state, index)) {
                return true;
            }
        }
        return false;
    }

    /** The moments of a state at rest end with the first at which all its clocks have stopped. */
    private long lastMoment(State state) {
        long longestWait = longestWait(state);
        return longestWait != Window.NEVER
                ? longestWait
                : IntStream.range(0, state.marking().length)
                        .mapToLong(place -> net(state).timeToStop(state, place))
                        .max()
                        .orElse(0);
    }

    /** Shows the edges of a state to a test, until it accepts one. */
    public boolean anyEdge(State state, Predicate<Edge> wanted) {
        return anyEdge(state, WaitChoice.ALL, wanted);
    }

    private boolean anyEdge(State state, WaitChoice waits, Predicate<Edge> wanted) {
        long lastMoment = lastMoment(state);
        return anyStep(state, _ -> true, waits, lastMoment, wanted) || anySwitch(state, waits, lastMoment, wanted);
    }

    private boolean anyStep(
            State state, IntPredicate mayStart, WaitChoice waits, long longestWait, Predicate<Edge> wanted) {
        InterpretedNet net = net(state);
        List<Integer> candidates = new ArrayList<>();
        List<Window> windows = new ArrayList<>();
        for (int transition : net.spontaneous()) {
            Window window = Window.of(net, transition, state);
            if (window.opens() <= longestWait && mayStart.test(transition)) {
                candidates.add(transition);
                windows.add(window);
            }
        }
        for (long next = waits.from(Window.firstOpen(windows, 0));
                next <= longestWait;
                next = waits.from(Window.firstOpen(windows, next + 1))) {
            long delay = next;
            StepSearch steps = new StepSearch(
                    new Moment(net, state, delay),
                    model.rules().firing(),
                    () -> spend(state),
                    step -> wanted.test(new Edge(new Move.Fire(delay, step), net.fire(state, delay, step))));
            if (steps.run(candidates)) {
                return true;
            }
        }
        return false;
    }

    private boolean anySwitch(State state, WaitChoice waits, long longestWait, Predicate<Edge> wanted) {
        for (int index : switchesFrom.get(state.configuration())) {
            long last = isOpen(state, index) ? Math.min(longestWait, timeToSettle(state, index)) : -1;
            for (long delay = waits.from(0); delay <= last; delay = waits.from(delay + 1)) {
                spend(state);
                if (wanted.test(new Edge(new Move.Reconfigure(delay, index), reconfigure(state, delay, index)))) {
                    return true;
                }
            }
        }
        return false;
    }

    private void spend(State state) {
        if (budget == null) {
            Interruption.poll();
        } else {
            budget.spendOnEdge(model.configurations().get(state.configuration()));
        }
    }

    private boolean isOpen(State state, int switchIndex) {
        Switch change = model.switches().get(switchIndex);
        return change.source() == state.configuration() && change.guard().holds(state.marking());
    }

    /** Returns the wait after which all kept clocks stand still. Up to it, each wait leads to a different state. */
    private long timeToSettle(State state, int switchIndex) {
        InterpretedNet net = net(state);
        long longest = 0;
        for (Switch.KeptPlace kept : model.switches().get(switchIndex).kept()) {
            longest = kept.keepsClock() ? Math.max(longest, net.timeToStop(state, kept.source())) : longest;
        }
        return longest;
    }

    /** Returns where a switch leads after a wait, whether or not that is an edge. */
    State reconfigure(State state, long delay, int switchIndex) {
        Switch change = model.switches().get(switchIndex);
        if (change.target() == Switch.OUTSIDE) {
            return Edge.OUTSIDE;
        }
        int[] marking = State.declared(model, change.target()).marking();
        long[] clocks = new long[marking.length];
        for (Switch.KeptPlace kept : change.kept()) {
            marking[kept.target()] = state.marking()[kept.source()];
            clocks[kept.target()] = kept.keepsClock() ? net(state).clockAfter(state, delay, kept.source()) : 0;
        }
        return new State(change.target(), marking, clocks);
    }

    InterpretedNet net(State state) {
        return nets.get(state.configuration()).get();
    }
}
