package org.reachline.compose;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntBinaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.relation.FormulaFilters;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.property.ForwardSets;
import org.reachline.property.MoveFilter;
import org.reachline.property.PathQuestion;
import org.reachline.property.SetOperation;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;

/** A task's sets of reachable states as diagrams. They last as long as the task's forest. */
final class ComposedSets implements ForwardSets {
    /** The filter for a formula can need a relation for each mix of its comparisons' values. */
    private static final int MOST_PLACES_IN_A_FILTER = 64;

    private static final int WALKS_PER_PASS = 16;
    private static final int INTERPRETED_WORK_PER_UNIT = 8;

    final SymbolicTask task;
    final EdgePreimages preimages;
    final SetPaths paths;

    private final Forest forest;
    private final Reachability reachability;
    private final CompositionTuning tuning;
    private final List<Share> shares;
    /** With that which lemmas have spared. */
    private final long countWork;

    private final Map<Integer, TaskSet> sets = new HashMap<>();

    private final RememberedSearches searches;
    private final Supplier<StrandedStates> stranded;
    private final Supplier<TaskSet> resting;
    private final Supplier<Boolean> waitsTakeTime;
    private final Supplier<Long> passWork = Suppliers.memoize(this::measurePass);

    ComposedSets(SymbolicTask task, Reachability reachability, List<Share> shares, CompositionTuning tuning) {
        this.shares = shares;
        this.reachability = reachability;
        this.task = task;
        this.tuning = tuning;
        forest = task.forest;
        preimages = new EdgePreimages(task, reachability);
        paths = new SetPaths(task, reachability, preimages, tuning);
        searches = new RememberedSearches(task, tuning.nearWitnessWork());
        sets.put(ALL, preimages.states);
        countWork = forest.meter.work() + reachability.sparedWork();
        stranded =
                Suppliers.memoize(() -> new StrandedStates(task, preimages, Math.max(countWork / 4, passWork.get())));
        resting = Suppliers.memoize(() -> new TaskSet(task, this::resting));
        waitsTakeTime = Suppliers.memoize(() -> InstantLoops.areHarmless(task, preimages));
    }

    /** Returns about the work of following one property's waits: that of so many walks over the diagrams. */
    private long measurePass() {
        long begun = forest.meter.work();
        task.modes.forEach(mode -> task.markings(mode, preimages.moments.in(mode)));
        return WALKS_PER_PASS * (forest.meter.work() - begun);
    }

    @Override
    public void compute(int set, SetOperation operation) {
        sets.put(
                set,
                switch (operation) {
                    case SetOperation.Marking(List<Formula> formulas) -> satisfying(preimages.states, formulas);
                    case SetOperation.Fires(List<List<Integer>> transitions) ->
                        preimages.statesWaitingInto(mode ->
                                preimages.firing(mode, preimages.moments.in(mode), transitions.get(mode.index())));
                    case SetOperation.Listed(List<State> states) -> new TaskSet(task, mode -> listed(mode, states));
                    case SetOperation.Running(List<List<Integer>> places) ->
                        new TaskSet(task, mode -> running(mode, places.get(mode.index())));
                    case SetOperation.AtRest() -> preimages.statesWaitingInto(this::resting);
                    case SetOperation.Intersection(int left, int right) -> combine(left, right, forest::intersection);
                    case SetOperation.Union(int left, int right) -> combine(left, right, forest::union);
                    case SetOperation.Difference(int left, int right) -> combine(left, right, forest::difference);
                    case SetOperation.Predecessors(int targets, MoveFilter moves) ->
                        taking(moves, taken -> taken.predecessors(get(targets)));
                    case SetOperation.TimeLocked(int among) ->
                        new TaskSet(task, mode -> timeLocked(mode, get(among).in(mode)));
                    case SetOperation.Frozen(int among) ->
                        new TaskSet(task, mode -> frozen(mode, get(among).in(mode)));
                    case SetOperation.EndlessSteps(int within) -> preimages.endlessSteps(get(within));
                    case SetOperation.SomePath(int through, int goal, MoveFilter moves) ->
                        searches.find(
                                List.of(operation.getClass(), moves),
                                get(through),
                                get(goal),
                                () -> taking(moves, taken -> taken.somePath(get(through), get(goal))));
                    case SetOperation.EveryPath(int through, int goal, MoveFilter moves) ->
                        searches.find(
                                List.of(operation.getClass(), moves),
                                get(through),
                                get(goal),
                                () -> taking(moves, taken -> taken.everyPath(get(through), get(goal))));
                });
        forest.tidy();
    }

    @Override
    public void release(int set) {
        requireNonNull(sets.remove(set)).close();
    }

    @Override
    public BigInteger count(int set) {
        return get(set).size();
    }

    @Override
    public boolean isEmpty(int set) {
        return get(set).isEmpty();
    }

    @Override
    public BitSet members(int set, List<State> states) {
        BitSet members = new BitSet();
        for (int index = 0; index < states.size(); index++) {
            forest.meter.spend(1 + states.get(index).marking().length);
            members.set(index, get(set).contains(states.get(index)));
        }
        return members;
    }

    @Override
    public boolean anyCandidate(
            Interpreter interpreter, State source, int set, MoveFilter moves, Predicate<Edge> wanted) {
        return paths.anyCandidate(source, moves, (mode, _) -> get(set).in(mode), wanted);
    }

    @Override
    public Optional<List<Move>> path(State start, int through, int goal, MoveFilter moves) {
        return paths.find(start, get(through), get(goal), moves);
    }

    @Override
    public Optional<Waits> follow(int starts, @Nullable MoveFilter beginning, List<Formula> waiting, MoveFilter moves) {
        if (!canGoForwards(waiting)) {
            return Optional.empty();
        }
        try (TaskSet begun = beginning == null
                ? new TaskSet(task, get(starts)::in)
                : taking(beginning, taken -> taken.stepTargets(get(starts)))) {
            return Optional.of(new ComposedWaits(this, begun, waiting, moves));
        }
    }

    @Override
    public void computeEndlessSwitches(int set, int within, MoveFilter moves) {
        put(set, taking(moves, taken -> taken.endlessSwitches(get(within))));
    }

    @Override
    public boolean tryStranded(int set, int starts, PathQuestion question) {
        if (task.modes.stream().noneMatch(mode -> mode.dynamics().timed()) || isSmall() || !waitsTakeTime.get()) {
            return false;
        }
        try (TaskSet allowed = satisfying(preimages.moments, question.through());
                TaskSet met = satisfying(preimages.moments, question.goal())) {
            Optional<TaskSet> found = met.isEmpty() && !everFires(question.steps())
                    ? Optional.of(new TaskSet(task, get(starts)::in))
                    : stranded.get().someOf(get(starts), allowed, met, question);
            found.ifPresent(states -> put(set, states));
            return found.isPresent();
        }
    }

    /** A small task can afford to find all stranded states, and its traces then end at the nearest. */
    private boolean isSmall() {
        return Math.max(countWork, passWork.get()) < tuning.nearWitnessWork();
    }

    @Override
    public Optional<Boolean> holdsSomewhere(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Fires steps -> Optional.of(everFires(steps));
            // An urgent exit would keep a state without edges from coming to rest.
            case StateFormula.Deadlock _
            when task.model.switches().stream().noneMatch(exit -> exit.urgent() && exit.target() == Switch.OUTSIDE) ->
                Optional.of(task.modes.stream().anyMatch(mode -> {
                    int stuck = reachability.stuck(mode);
                    return stuck != preimages.switchingInto(mode, stuck, preimages.moments);
                }));
            default -> Optional.empty();
        };
    }

    private boolean everFires(StateFormula.Fires steps) {
        return task.modes.stream()
                .anyMatch(mode -> !Set.copyOf(shares.get(mode.index()).neverFired())
                        .containsAll(steps.transitions().get(mode.index())));
    }

    @Override
    public boolean timeGoesOn(Model model) {
        return waitsTakeTime.get();
    }

    @Override
    public List<State> sample(int set, Map<Integer, long[]> wanted, int most) {
        List<SymbolicConfiguration> modes = task.modes.stream()
                .filter(mode -> get(set).in(mode) != Forest.EMPTY)
                .toList();
        SplittableRandom random = new SplittableRandom(0);
        try (TaskSet drawn = new TaskSet(task, mode -> preferring(wanted.get(mode.index()), mode, get(set).in(mode)))) {
            return IntStream.range(0, modes.isEmpty() ? 0 : most)
                    .mapToObj(index -> modes.get(index % modes.size()))
                    .map(mode -> mode.stateOf(
                            forest.choose(drawn.in(mode), width -> random.nextInt(1 + random.nextInt(width)))))
                    .toList();
        }
    }

    private int preferring(long @Nullable [] limits, SymbolicConfiguration mode, int states) {
        int low = limits == null ? states : task.withClocks(mode, states, (place, clock) -> clock <= limits[place]);
        return low == Forest.EMPTY ? states : low;
    }

    @Override
    public BigInteger smallWork() {
        return BigInteger.valueOf(waitsTakeTime.get() ? INTERPRETED_WORK_PER_UNIT * passWork.get() : 0);
    }

    private boolean canGoForwards(List<Formula> waiting) {
        return waiting.stream().allMatch(formula -> formula.places().count() <= MOST_PLACES_IN_A_FILTER)
                && waitsTakeTime.get();
    }

    /** Returns the last moments of the states at rest. */
    TaskSet resting() {
        return resting.get();
    }

    @Override
    public LongestStays longestStays(int set, MoveFilter moves) {
        return new LongestLayers(this, get(set), moves);
    }

    @Override
    public Stays shortestStays(int set, MoveFilter moves) {
        return new ShortestLayers(this, get(set), preimages.states, moves);
    }

    /** Returns a witness for each of some configurations that has a time lock. {@code known} gets them first, without paths. */
    List<Witness> timeLocks(List<Integer> configurations, Consumer<List<Witness>> known) {
        try (TaskSet locked = new TaskSet(task, _ -> Forest.EMPTY)) {
            List<Goal> goals = addTimeLocks(configurations, locked);
            known.accept(Witness.notYetTraced(goals));
            return goals.stream().map(goal -> pathInto(locked, goal)).toList();
        }
    }

    /** Does the same, and seeks no paths. */
    List<Witness> untracedTimeLocks(List<Integer> configurations) {
        try (TaskSet locked = new TaskSet(task, _ -> Forest.EMPTY)) {
            return Witness.notYetTraced(addTimeLocks(configurations, locked));
        }
    }

    private List<Goal> addTimeLocks(List<Integer> configurations, TaskSet locked) {
        List<Goal> goals = new ArrayList<>();
        for (int configuration : configurations) {
            Interruption.poll();
            SymbolicConfiguration mode = task.modes.get(configuration);
            if (locked.add(mode, timeLocked(mode, preimages.states.in(mode)))) {
                goals.add(new Goal(Goal.Kind.TIME_LOCK, configuration, 0));
            }
        }
        return goals;
    }

    private Witness pathInto(TaskSet states, Goal goal) {
        try (TaskSet own =
                TaskSet.within(task, task.modes.get(goal.configuration()), states.in(goal.configuration()))) {
            return paths.fromAnEntry(own, goal);
        }
    }

    private TaskSet satisfying(TaskSet among, List<Formula> formulas) {
        return new TaskSet(task, mode -> satisfying(mode, among.in(mode), formulas.get(mode.index())));
    }

    /** Each filter takes a walk over the diagram. One for a whole formula can need too many relations, and its parts are then taken in turn. */
    private int satisfying(SymbolicConfiguration mode, int states, Formula formula) {
        if (formula.places().skip(1).findAny().isPresent() && FormulaFilters.isCheap(formula)) {
            return task.filterOnce(mode, states, formula);
        }
        return switch (formula) {
            case Formula.Not not -> forest.difference(states, satisfying(mode, states, not.operand()));
            case Formula.And and -> {
                int left = states;
                for (Formula operand : and.operands()) {
                    left = satisfying(mode, left, operand);
                }
                yield left;
            }
            case Formula.Or or ->
                or.operands().stream()
                        .mapToInt(operand -> satisfying(mode, states, operand))
                        .reduce(Forest.EMPTY, forest::union);
            case Formula.Comparison comparison ->
                task.images.image(states, mode.filters().of(comparison));
        };
    }

    /** Without clocks, a moment is settled even if a step is due. */
    private int resting(SymbolicConfiguration mode) {
        int settled = task.settled(mode, preimages.moments.in(mode));
        return forest.difference(
                settled, task.images.sources(settled, mode.dynamics().dueStep(), preimages.moments.in(mode)));
    }

    private int running(SymbolicConfiguration mode, List<Integer> places) {
        int states = preimages.states.in(mode);
        return forest.difference(states, task.withClocksStopped(mode, states, places::contains));
    }

    private int listed(SymbolicConfiguration mode, List<State> states) {
        return states.stream()
                .filter(state -> state.configuration() == mode.index())
                .mapToInt(state -> forest.singleton(mode.vectorOf(state)))
                .reduce(Forest.EMPTY, forest::union);
    }

    private int frozen(SymbolicConfiguration mode, int among) {
        int waiting = preimages.unitBefore(mode, among, preimages.moments.in(mode));
        return forest.difference(among, forest.union(waiting, resting(mode)));
    }

    private int timeLocked(SymbolicConfiguration mode, int among) {
        if (!mode.dynamics().timed() || among == Forest.EMPTY) {
            return Forest.EMPTY;
        }
        int moments = preimages.moments.in(mode);
        int held = forest.difference(
                task.images.image(moments, mode.patient()), preimages.unitBefore(mode, moments, moments));
        int frozen = forest.difference(held, task.withClocksStopped(mode, held, _ -> true));
        return forest.difference(among, mode.saturation().closeBackwards(moments, forest.difference(moments, frozen)));
    }

    private TaskSet taking(MoveFilter moves, Function<EdgePreimages, TaskSet> search) {
        try (EdgePreimages taken = preimages.taking(moves)) {
            return search.apply(taken);
        }
    }

    private TaskSet combine(int left, int right, IntBinaryOperator operator) {
        return new TaskSet(
                task, mode -> operator.applyAsInt(get(left).in(mode), get(right).in(mode)));
    }

    TaskSet get(int set) {
        return requireNonNull(sets.get(set));
    }

    void put(int set, TaskSet states) {
        sets.put(set, states);
    }
}
