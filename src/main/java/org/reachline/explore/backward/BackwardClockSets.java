package org.reachline.explore.backward;

import static java.util.Objects.requireNonNull;
import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.shard.BackwardShards;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.WorkLimits;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.StoreCursor;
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

    /** Most markings of a sweep need no new nodes, and so no collection. Up to this many of those are taken at once. */
    private static final int MARKINGS_PER_STEP = 16;

    private static final int MOST_STATES_OF_AN_ANSWER = 1_000;

    private final Shards counted;
    private final BackwardPass.Ground ground;
    private final SetGraph graph;
    private final MarkingGraph markings;
    private final ClockSets diagrams;
    private final MemoryAccount memory;
    private final WorkLimits portions;
    private final LocalOperations local;
    private final Int2ObjectMap<int[]> sets = new Int2ObjectOpenHashMap<>();
    private final IntSet timedSets = new IntOpenHashSet();
    private final Queue<Sweep> sweeps = new ArrayDeque<>();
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
    private int swept;

    /** {@code step} takes the next marking that is to be swept, and returns the one after those that it has dealt with. */
    private record Sweep(IntUnaryOperator step, Runnable end) {}

    private BackwardClockSets(
            Shards counted, BackwardPass.Ground ground, short[] owners, int self, WorkLimits portions) {
        this.counted = counted;
        this.ground = ground;
        this.portions = portions;
        graph = ground.graph();
        markings = ground.markings();
        memory = ground.memory();
        diagrams = graph.sets().diagrams();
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
        for (StoreCursor cursor = new StoreCursor(store); cursor.advance(); ) {
            markings.addOwn(cursor.markings, cursor.at, cursor.visited);
        }
        MovePreimages preimages = graph.newPreimages();
        BackwardPass.Ground ground = new BackwardPass.Ground(
                graph, markings, preimages, new MoveLabels(graph, preimages, memory), graph.newMoves(), memory);
        return new BackwardClockSets(counted, ground, map.owners(), self, portions);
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
            case SetOrder.Link _ -> sweeps.add(new Sweep(linker::link, () -> {}));
            case SetOrder.Compute(int set, SetOperation operation) -> compute(set, operation);
            case SetOrder.Select(int set, byte[] formulas) ->
                compute(set, new SetOperation.Marking(FormulaBytes.read(formulas)));
            case SetOrder.Release(int set) -> then(() -> memory.free(sets.remove(set)));
            case SetOrder.Stays(int set, int within, MoveFilter moves, boolean longest) -> {
                timedSets.add(set);
                begin(set, new StayPass(ground, setOf(within), moves, longest));
            }
            case SetOrder.Progressing(int set, int within, int ends, MoveFilter moves, int row) ->
                begin(set, new ProgressPass(ground, setOf(within), setOf(ends), moves, row));
            case SetOrder.Lasting(int set, int stays, long time) -> {
                IntUnaryOperator timed = setOf(stays);
                fill(set, marking -> ground.preimages().lasting(timed.applyAsInt(marking), time));
            }
            case SetOrder.Seek(State start, int through, int goal, MoveFilter moves) ->
                begin(ReachableSets.ALL, new PathPass(ground, start, setOf(through), setOf(goal), moves));
            case SetOrder.Walk(State from) -> then(() -> walk(from));
            case SetOrder.Count(int set) -> {
                IntUnaryOperator states = setOf(set);
                reduce(marking -> diagrams.size(states.applyAsInt(marking)), Math::addExact);
            }
            case SetOrder.Longest(int stays, int subset) -> {
                IntUnaryOperator timed = setOf(stays);
                IntUnaryOperator states = setOf(subset);
                reduce(marking -> longestTime(timed.applyAsInt(marking), states.applyAsInt(marking)), Math::max);
            }
            case SetOrder.CutTimes _ ->
                then(() -> answers.add(SetOrder.Answer.of(diagrams.backward().hasCutTimes() ? 1 : 0)));
            case SetOrder.LookUp(int set, List<State> states) ->
                then(() -> answers.add(SetOrder.Answer.of(
                        states.stream().mapToLong(state -> lookUp(set, state)).toArray())));
        }
    }

    private void compute(int set, SetOperation operation) {
        switch (operation) {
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
            default -> fill(set, local.of(operation));
        }
    }

    /** The set need not be made until the function is first asked. */
    private IntUnaryOperator setOf(int set) {
        return set == ReachableSets.ALL
                ? marking -> markings.visited.cells[marking]
                : marking -> sets.get(set)[marking];
    }

    private void sweep(IntConsumer action, Runnable end) {
        sweeps.add(new Sweep(
                first -> {
                    long work = diagrams.work();
                    int limit = Math.min(markings.ownCount(), first + MARKINGS_PER_STEP);
                    int marking = first;
                    do {
                        action.accept(marking++);
                    } while (marking < limit && diagrams.work() == work);
                    return marking;
                },
                end));
    }

    private void then(Runnable action) {
        sweeps.add(new Sweep(_ -> markings.ownCount(), action));
    }

    private void fill(int set, IntUnaryOperator states) {
        then(() -> sets.put(set, memory.newInts(markings.ownCount())));
        sweep(marking -> sets.get(set)[marking] = diagrams.intern(states.applyAsInt(marking)), () -> {});
    }

    private void reduce(IntToLongFunction numberOf, LongBinaryOperator combine) {
        long[] total = {0};
        sweep(
                marking -> total[0] = combine.applyAsLong(total[0], numberOf.applyAsLong(marking)),
                () -> answers.add(SetOrder.Answer.of(total)));
    }

    /** Another owner may begin first, so the pass takes in news from now on. */
    private void begin(int set, BackwardPass next) {
        mail.beginPass();
        pass = next;
        passSet = set;
        if (inRounds) {
            next.beginRound();
        }
        passing = true;
        sweep(next::begin, () -> {});
    }

    private void endPass() {
        BackwardPass last = pass;
        if (last != null) {
            ending.add(last);
            if (!(last instanceof PathPass)) {
                fill(passSet, last::result);
            }
            then(() -> ending.remove().free());
            pass = null;
        }
    }

    private long longestTime(int timed, int states) {
        return ground.preimages().longestTime(diagrams.backward().intersection(timed, states));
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
            steps += sweeps.isEmpty() ? advancePass(requireNonNull(pass)) : advanceSweep();
        }
        return any;
    }

    private boolean hasWork() {
        return !sweeps.isEmpty() || (passing && requireNonNull(pass).canAdvance());
    }

    private int pendingInPass() {
        return passing ? requireNonNull(pass).pendingCount() : 0;
    }

    private int advanceSweep() {
        int first = swept;
        if (first < markings.ownCount()) {
            swept = sweeps.element().step().applyAsInt(first);
        }
        if (swept < markings.ownCount()) {
            return swept - first;
        }
        swept = 0;
        sweeps.remove().end().run();
        return 1;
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
        for (int[] column : Iterables.concat(List.of(markings.visited.cells), sets.values())) {
            Arrays.setAll(column, marking -> keep.applyAsInt(column[marking]));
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
