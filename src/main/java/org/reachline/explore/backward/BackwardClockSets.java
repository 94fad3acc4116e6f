package org.reachline.explore.backward;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.model.State;
import org.reachline.model.canonical.FormulaBytes;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.property.MoveFilter;
import org.reachline.property.ReachableSets;
import org.reachline.property.SetOperation;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.SetGraph;

/**
 * Carries out one owner's {@link SetOrder}s. A set of states is an array with a set of clock values for each marking of a {@link
 * MarkingGraph}, all in the layout of that marking's visited set. An order is some <i>sweeps</i> over the markings, and if it needs
 * batches, then a {@link BackwardPass}.
 */
public final class BackwardClockSets implements BackwardShards {
    /** Work is counted in words of new nodes. A marking and a move cost about this much besides. */
    private static final int WORK_PER_STEP = 8;

    /** A step of a sweep costs about as much as so many markings or moves of a pass. */
    private static final int SWEEP_STEP = 8;

    private static final int MOST_STATES_OF_AN_ANSWER = 1_000;

    private final Shards counted;
    private final BackwardPass.Ground ground;
    private final SetGraph graph;
    private final MarkingGraph markings;
    private final ClockSets diagrams;
    private final MemoryAccount memory;
    private final WorkLimits portions;
    private final LocalOperations local;
    private final Int2ObjectMap<IntColumn> sets = new Int2ObjectOpenHashMap<>();
    /** The sets that have lost their numbers, and that sweeps which were planned before may still use. */
    private final Queue<IntColumn> released = new ArrayDeque<>();

    private final IntSet timedSets = new IntOpenHashSet();
    private final Sweeps sweeps;
    private final List<SetOrder.Answer> answers = new ArrayList<>();
    private final ClockSets.Roots roots = this::update;
    private final MarkingLinker linker;
    private final BackwardMail mail;
    private @Nullable BackwardPass pass;
    /** The earlier passes whose results are yet to be made. Another owner may end a search for a path at any time. */
    private final Queue<BackwardPass> ending = new ArrayDeque<>();

    private int passSet;

    /** Whether the pass is to go on once the sweeps are done. */
    private boolean passing;

    private boolean inRounds;

    private BackwardClockSets(
            Shards counted, BackwardPass.Ground ground, short[] owners, int self, WorkLimits portions) {
        this.counted = counted;
        this.ground = ground;
        this.portions = portions;
        graph = ground.graph();
        markings = ground.markings();
        memory = ground.memory();
        diagrams = graph.sets().diagrams();
        sweeps = new Sweeps(markings, diagrams);
        local = new LocalOperations(ground, this::setOf);
        mail = new BackwardMail(ground, self, portions.batchBytes());
        linker = new MarkingLinker(ground, owners, mail);
    }

    /** It takes over the parts of the counted shards, which are not searched any more. */
    public static BackwardShards of(
            Shards counted,
            SetGraph graph,
            MarkingStore store,
            MemoryAccount memory,
            ShardMap map,
            int self,
            WorkLimits portions) {
        MarkingGraph markings = new MarkingGraph(graph.codec(), memory);
        markings.addOwn(store);
        short[] owners = map.owners();
        long shards = IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == self)
                .count();
        MovePreimages preimages = graph.newPreimages();
        BackwardPass.Ground ground = new BackwardPass.Ground(
                graph,
                markings,
                preimages,
                new MoveLabels(graph, preimages, memory),
                graph.newMoves(),
                (double) shards / owners.length,
                memory);
        return new BackwardClockSets(counted, ground, owners, self, portions);
    }

    @Override
    public void assign(ShardMap map, int self) {}

    @Override
    public void obey(List<SetOrder> orders) {
        passing = false;
        if (!(orders.getFirst() instanceof SetOrder.Walk)) {
            endPass();
        }
        orders.forEach(this::plan);
    }

    private void plan(SetOrder order) {
        switch (order) {
            case SetOrder.Link _ -> link();
            case SetOrder.Compute(int set, SetOperation operation) -> compute(set, operation);
            case SetOrder.Select(int set, byte[] formulas) ->
                compute(set, new SetOperation.Marking(FormulaBytes.read(formulas)));
            case SetOrder.Release(int set) -> release(set);
            case SetOrder.Stays(int set, int within, int ends, MoveFilter moves, boolean longest, long limit) -> {
                timedSets.add(set);
                begin(set, new StayPass(ground, setOf(within), setOf(ends), moves, longest, limit));
            }
            case SetOrder.Cone cone ->
                begin(
                        cone.set(),
                        new ConePass(ground, setOf(cone.from()), cone.first(), setOf(cone.through()), cone.moves()));
            case SetOrder.Stepping(int set, int within, MoveFilter moves) ->
                begin(set, new StepRowPass(ground, setOf(within), moves));
            case SetOrder.Progressing(int set, int within, int ends, MoveFilter moves, int row) ->
                begin(set, new ProgressPass(ground, setOf(within), setOf(ends), moves, row));
            case SetOrder.Lasting(int set, int stays, long time) -> {
                IntUnaryOperator timed = setOf(stays);
                fill(set, marking -> ground.preimages().lasting(timed.applyAsInt(marking), time));
            }
            case SetOrder.Seek(State start, int through, int goal, MoveFilter moves) ->
                begin(ReachableSets.ALL, new PathPass(ground, start, setOf(through), setOf(goal), moves));
            case SetOrder.Walk(State from) -> sweeps.then(() -> walk(from));
            case SetOrder.Sample(int set, int most) -> {
                StateSample sample = new StateSample(ground, setOf(set), (int) Math.ceil(most * ground.share()));
                sweeps.forEach(sample::offer);
                sweeps.then(() -> answers.add(SetOrder.Answer.of(sample.states())));
            }
            case SetOrder.Any(int set) -> {
                IntColumn states = columnOf(set);
                sweeps.then(() -> answers.add(SetOrder.Answer.of(states.isZero() ? 0 : 1)));
            }
            case SetOrder.Count(int set) -> {
                IntUnaryOperator states = setOf(set);
                reduce(marking -> diagrams.size(states.applyAsInt(marking)), Math::addExact);
            }
            case SetOrder.Uncovered(int set, int stays) -> {
                IntUnaryOperator states = setOf(set);
                IntUnaryOperator timed = setOf(stays);
                reduce(
                        marking -> diagrams.backward().difference(states.applyAsInt(marking), timed.applyAsInt(marking))
                                        == EMPTY
                                ? 0
                                : 1,
                        Math::max);
            }
            case SetOrder.Longest(int stays, int subset) -> {
                IntUnaryOperator timed = setOf(stays);
                IntUnaryOperator states = setOf(subset);
                reduce(marking -> longestTime(timed.applyAsInt(marking), states.applyAsInt(marking)), Math::max);
            }
            case SetOrder.CutTimes _ ->
                sweeps.then(
                        () -> answers.add(SetOrder.Answer.of(diagrams.backward().hasCutTimes() ? 1 : 0)));
            case SetOrder.LookUp(int set, List<State> states) ->
                sweeps.then(() -> answers.add(SetOrder.Answer.of(
                        states.stream().mapToLong(state -> lookUp(set, state)).toArray())));
        }
    }

    /** An owner of all markings then numbers them as its passes will meet them, so that those seldom wait for memory. */
    private void link() {
        sweeps.inSteps(linker::link);
        if (ground.ownsAll()) {
            Supplier<TargetsFirst> search =
                    Suppliers.memoize(() -> new TargetsFirst(markings, _ -> true, _ -> true, memory));
            sweeps.repeat(() -> search.get().prepare());
            sweeps.then(() -> {
                markings.renumber(search.get().ranks(), columns());
                search.get().free();
            });
        }
    }

    private void compute(int set, SetOperation operation) {
        switch (operation) {
            case SetOperation.Predecessors(int targets, MoveFilter moves)
            when targets == ReachableSets.ALL && moves.delay() == MoveFilter.Delay.ANY ->
                fill(set, local.withMove(moves));
            case SetOperation.Predecessors(int targets, MoveFilter moves) ->
                begin(set, new PredecessorPass(ground, setOf(targets), moves));
            case SetOperation.TimeLocked(int among) ->
                begin(set, new TimeLockPass(ground, setOf(among), local.timeIsFree(among)));
            case SetOperation.EndlessSteps(int within) ->
                begin(set, new EndlessStepsPass(ground, setOf(within), local.outside(within)));
            case SetOperation.SomePath(int through, int goal, MoveFilter moves) ->
                begin(set, new SomePathPass(ground, setOf(through), setOf(goal), moves));
            case SetOperation.EveryPath(int through, int goal, MoveFilter moves) ->
                begin(set, new EveryPathPass(ground, setOf(through), setOf(goal), moves));
            case SetOperation.Intersection(int left, int right) ->
                combine(set, left, right, SetCombination.INTERSECTION);
            case SetOperation.Union(int left, int right) -> combine(set, left, right, SetCombination.UNION);
            case SetOperation.Difference(int left, int right) -> combine(set, left, right, SetCombination.DIFFERENCE);
            default -> fill(set, local.of(operation));
        }
    }

    /** The set need not be made until the function is first asked. */
    private IntUnaryOperator setOf(int set) {
        IntColumn column = columnOf(set);
        return marking -> column.cells[marking];
    }

    private IntColumn columnOf(int set) {
        return set == ReachableSets.ALL ? markings.visited : sets.get(set);
    }

    private IntColumn newSet(int set) {
        IntColumn column = new IntColumn(memory);
        sets.put(set, column);
        sweeps.then(() -> column.allocate(markings.ownCount()));
        return column;
    }

    /** The number is free at once, since the next order may use it again. */
    private void release(int set) {
        released.add(sets.remove(set));
        sweeps.then(() -> released.remove().free());
    }

    private Iterable<IntColumn> columns() {
        return Iterables.concat(sets.values(), released);
    }

    private void fill(int set, IntUnaryOperator states) {
        IntColumn column = newSet(set);
        sweeps.forEach(marking -> column.cells[marking] = diagrams.intern(states.applyAsInt(marking)));
    }

    private void combine(int set, int left, int right, SetCombination combination) {
        IntColumn one = columnOf(left);
        IntColumn other = columnOf(right);
        IntColumn result = newSet(set);
        sweeps.inSteps(
                first -> combination.apply(one.cells, other.cells, result.cells, first, markings.ownCount(), diagrams));
    }

    private void reduce(IntToLongFunction numberOf, LongBinaryOperator combine) {
        long[] total = {0};
        sweeps.forEach(marking -> total[0] = combine.applyAsLong(total[0], numberOf.applyAsLong(marking)));
        sweeps.then(() -> answers.add(SetOrder.Answer.of(total)));
    }

    /** Another owner may begin first, so the pass takes in news from now on. */
    private void begin(int set, BackwardPass next) {
        mail.beginPass(next);
        pass = next;
        passSet = set;
        if (inRounds) {
            next.beginRound();
        }
        passing = true;
        sweeps.repeat(next::prepare);
        sweeps.forEach(next::begin);
    }

    private void endPass() {
        BackwardPass last = pass;
        if (last != null) {
            ending.add(last);
            if (!(last instanceof PathPass)) {
                fill(passSet, last::result);
            }
            sweeps.then(() -> ending.remove().free());
            pass = null;
        }
    }

    private long longestTime(int timed, int states) {
        return timed == EMPTY || states == EMPTY
                ? 0
                : ground.preimages().longestTime(diagrams.backward().intersection(timed, states));
    }

    private long lookUp(int set, State state) {
        int marking = markings.ownNumberOf(state);
        int states = marking == MarkingGraph.ABSENT ? EMPTY : setOf(set).applyAsInt(marking);
        if (states == EMPTY) {
            return 0;
        }
        if (timedSets.contains(set)) {
            return longestTime(states, graph.only(markings.visited.cells[marking], state));
        }
        return graph.contains(states, state) ? 1 : 0;
    }

    private void walk(State from) {
        if (markings.ownNumberOf(from) == MarkingGraph.ABSENT) {
            return;
        }
        List<State> path = new ArrayList<>();
        for (State state = from; path.size() < from.mostAtOnce(MOST_STATES_OF_AN_ANSWER); path.add(state)) {
            int marking = markings.ownNumberOf(state);
            state = marking == MarkingGraph.ABSENT ? null : ((PathPass) requireNonNull(pass)).next(marking, state);
            if (state == null) {
                break;
            }
            diagrams.tidy();
        }
        answers.add(SetOrder.Answer.of(path));
    }

    @Override
    public boolean expand() {
        boolean any = hasWork();
        long start = diagrams.work();
        for (long steps = 0; hasWork() && steps * WORK_PER_STEP + diagrams.work() - start < portions.work(); ) {
            graph.sets().collectIfDue(markings.count(), roots);
            if (sweeps.size() == 0) {
                steps += advancePass(requireNonNull(pass));
            } else {
                sweeps.advance();
                steps += SWEEP_STEP;
            }
        }
        return any;
    }

    private boolean hasWork() {
        return sweeps.size() > 0 || (passing && requireNonNull(pass).canAdvance());
    }

    private int pendingInPass() {
        return passing ? requireNonNull(pass).pendingCount() : 0;
    }

    private int advancePass(BackwardPass running) {
        int moves = running.advance(mail);
        if (running instanceof PathPass path) {
            List<State> reached = path.reached();
            if (!reached.isEmpty()) {
                answers.add(SetOrder.Answer.of(reached));
                passing = false;
            }
        }
        return 1 + moves;
    }

    @Override
    public void beginRound(boolean admit) {
        inRounds = true;
        if (pass != null) {
            pass.beginRound();
        }
    }

    private void update(IntUnaryOperator keep) {
        ground.preimages().forgetSets();
        for (IntColumn column : Iterables.concat(List.of(markings.visited), columns())) {
            IntColumn.update(column.cells, keep);
        }
        ending.forEach(earlier -> earlier.update(keep));
        Stream.of(pass, mail).filter(Objects::nonNull).forEach(holder -> holder.update(keep));
    }

    @Override
    public void absorb(byte[] batch) {
        graph.sets().collectIfDue(markings.count(), roots);
        mail.absorb(batch, pass);
    }

    @Override
    public List<SetOrder.Answer> takeAnswers() {
        List<SetOrder.Answer> taken = List.copyOf(answers);
        answers.clear();
        return taken;
    }

    @Override
    public boolean hasOutgoing() {
        return !mail.outbox().isEmpty();
    }

    @Override
    public boolean outgoingIsLarge() {
        return mail.outbox().isLarge();
    }

    @Override
    public void drain(Outlet outlet) {
        mail.outbox().drain(outlet);
    }

    @Override
    public long[] states() {
        return counted.states();
    }

    @Override
    public long pendingMarkings() {
        return (long) sweeps.size() + pendingInPass();
    }

    @Override
    public long memoryBytes() {
        return memory.heldBytes();
    }

    @Override
    public void close() {
        counted.close();
    }
}
