package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.clocks.Box;
import org.reachline.states.clocks.Interval;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.MarkingField;

/**
 * A task's edges, from and to sets of states that share a marking. Such a set is a packed marking and one of the {@link
 * #sets()}. Nothing is kept for a marking. One thread uses it at a time.
 */
public final class SetGraph {
    /** The tables of steps start afresh at this size, or sooner if memory is short. */
    private static final long MOST_TABLE_BYTES = 64 << 20;

    private static final long FEW_TABLE_BYTES = 1 << 20;

    /** Keeps the markings that are worked on together within the processor's cache. */
    private static final int WORDS_AT_ONCE = 1 << 13;

    private final MarkingCodec codec;
    private final ClockSetKind kind;
    private final MemoryAccount memory;
    final Effects effects;
    private final LabelledSets sets;
    private final MoveImages images;
    private final MoveFinder.Shared shared;
    private final @Nullable MoveFinder[] finders;
    private final boolean hasCounters;
    private final int[] members = new int[StateSets.CAPACITY];
    private final int[] others = new int[StateSets.CAPACITY];

    /** Receives states that share a marking. The set is not empty. */
    @FunctionalInterface
    public interface Sink {
        void accept(int[] marking, int set);
    }

    /** Its sets are diagrams. */
    public SetGraph(MarkingCodec codec, MemoryAccount memory) {
        this(codec, ClockSetKind.DIAGRAMS, memory);
    }

    public SetGraph(MarkingCodec codec, ClockSetKind kind, MemoryAccount memory) {
        this(codec, kind, null, memory);
    }

    private SetGraph(MarkingCodec codec, ClockSetKind kind, @Nullable LabelledSets first, MemoryAccount memory) {
        this.kind = kind;
        this.codec = codec;
        this.memory = memory;
        effects = new Effects(memory);
        sets = new LabelledSets(codec, kind, effects, first, memory);
        images = new MoveImages(sets);
        DecisionTrees trees = new DecisionTrees(memory);
        shared = new MoveFinder.Shared(
                codec,
                new ArrayList<>(),
                trees,
                new StepLists(memory),
                new TreeWalk(trees),
                effects,
                images,
                new SwitchTable[codec.nets().task().model().switches().size()],
                memory);
        finders = new MoveFinder[codec.nets().size()];
        hasCounters = codec.hasCounters();
    }

    /** Returns a graph for one more thread, whose {@link LabelledSets} are a sibling of these. */
    public SetGraph newSibling(MemoryAccount own) {
        return new SetGraph(codec, kind, sets, own);
    }

    public MarkingCodec codec() {
        return codec;
    }

    public LabelledSets sets() {
        return sets;
    }

    /** Returns room for at most this many sources. */
    public StateSets newSources(int most) {
        return new StateSets(codec.words(), Math.clamp(WORDS_AT_ONCE / codec.words(), 1, most));
    }

    public Moves newMoves() {
        return new Moves(codec, shared.switches(), memory);
    }

    public MovePreimages newPreimages() {
        return newPreimages(memory);
    }

    /** Does the same, and charges their memo to another account. */
    public MovePreimages newPreimages(MemoryAccount own) {
        return new MovePreimages(sets, effects, shared.shapes(), own);
    }

    /** Gives a configuration's declared state. */
    public void entry(int configuration, Sink sink) {
        State declared = codec.nets().declared(configuration);
        long[] stops = Arrays.stream(clockPlaces(declared))
                .mapToLong(codec.nets().get(configuration)::stop)
                .toArray();
        sink.accept(codec.pack(configuration, declared.marking()), sets.zeros(stops));
    }

    /** Gives one state as a set. Throws {@link OutgrownException} if it does not fit the codec. */
    public void give(State state, Sink sink) {
        int[] places = clockPlaces(state);
        long[] stops = Arrays.stream(places)
                .mapToLong(codec.nets().get(state.configuration())::stop)
                .toArray();
        long[] clocks = new long[places.length];
        Arrays.setAll(clocks, clock -> Math.min(state.clocks()[places[clock]], stops[clock]));
        sink.accept(codec.pack(state), sets.kind.single(stops, clocks));
    }

    /** Replaces the moves by all that some state of the sources may have inside the task, and perhaps others. */
    public void findMoves(StateSets from, Moves moves) {
        clearTablesIfLarge();
        find(from, moves, true);
    }

    /** Finds only steps that single transitions start, and looks at no set. Moves that were found before stay valid. */
    void findSingleSteps(StateSets from, Moves moves) {
        find(from, moves, false);
    }

    private void find(StateSets from, Moves moves, boolean allMoves) {
        moves.size = 0;
        from.forgetMoves();
        int left = from.size;
        for (int index = 0; index < left; index++) {
            others[index] = index;
        }
        while (left > 0) {
            int configuration = codec.configurationOf(from.markings, others[0] * from.words);
            int count = 0;
            int all = left;
            left = 0;
            for (int index = 0; index < all; index++) {
                int source = others[index];
                int same = codec.configurationOf(from.markings, source * from.words) == configuration ? 1 : 0;
                members[count] = source;
                others[left] = source;
                count += same;
                left += 1 - same;
            }
            finderOf(configuration).find(from, members, count, moves, allMoves);
        }
        moves.stepCells = shared.steps().cells;
        if (codec.hasRegions()) {
            codec.findClockHashes(from.markings, from.size, from.clockHashes);
        }
    }

    private void clearTablesIfLarge() {
        long bytes = shared.trees().bytes() + shared.steps().bytes();
        if (bytes > FEW_TABLE_BYTES && bytes > Math.min(MOST_TABLE_BYTES, memory.roomBytes() / 4)) {
            clearTables();
        }
    }

    void clearTables() {
        shared.trees().clear();
        shared.steps().clear();
        Arrays.stream(finders).filter(Objects::nonNull).forEach(MoveFinder::forgetTrees);
    }

    /**
     * Finds where the moves of some sources lead, and drops those that no state can take.
     *
     * @throws OutgrownException if a target does not fit the codec
     */
    public void findImages(StateSets from, Moves moves) {
        findUncheckedImages(from, moves);
        boolean overflows = hasCounters && codec.anyOverflows(moves.targets, moves.size);
        for (int move = 0; overflows && move < moves.size; move++) {
            int source = moves.sources[move];
            requireFit(moves.targets, move * from.words, () -> pick(from, source, from.sets[source], _ -> true));
        }
    }

    /** Does the same for a caller that reads only the targets of switches, which always fit. */
    void findUncheckedImages(StateSets from, Moves moves) {
        images.find(from, moves);
        moves.writeTargets(from);
    }

    /** Finds the {@link Moves#edges edges} of the {@link StateSets#counted counted} sources, whose images have not been found. Switches out of the task are no moves. */
    public void countEdges(StateSets from, Moves moves) {
        images.countEdges(from, moves);
    }

    /** Returns how many edges a move has, also if those that were counted are {@link ClockSets#TOO_MANY}. */
    public BigInteger exactEdges(StateSets from, Moves moves, int move) {
        int source = moves.sources[move];
        return sets.kind.exactEdges(from.sets[source], from.shapes[source], moves.effects[move]);
    }

    /** Does as {@link #countEdges} after their images have been found, for the moves that are left. */
    public void countEdgesOfImages(StateSets from, Moves moves) {
        images.completeEdges(from, moves);
    }

    /** Throws {@link OutgrownException}, with a state of the source, if the target of a move that is taken does not fit the codec. */
    public void requireFit(int[] targets, int at, Supplier<State> source) {
        MarkingField full = codec.overflowing(targets, at);
        if (full != null) {
            throw full.mask == Integer.MAX_VALUE
                    ? codec.nets().get(codec.configurationOf(targets, at)).overflow(full.places[0])
                    : new OutgrownException(source.get());
        }
    }

    public Effect effect(int id) {
        return effects.get(id);
    }

    public TargetClocks targetsOf(TimingShape shape, Effect effect) {
        return sets.kind.effects().targetsOf(shape, effect);
    }

    /** Callers do not change the array. */
    public int[] transitionsOf(int step) {
        return effects.transitionsOf(step);
    }

    /** Whether some states of a source have one in which time passes, and from which no wait leads to a step. */
    public boolean anyStuck(StateSets from, int source, int subset) {
        return images.any(SetKind.Rest.STUCK, subset, from.shapes[source]);
    }

    /** Whether they have one in which time passes and nothing ever falls due. */
    public boolean anyAtRest(StateSets from, int source, int subset) {
        return images.any(SetKind.Rest.ANY, subset, from.shapes[source]);
    }

    /** Whether they have one that only switches leave, none of which is urgent. */
    public boolean anyOnlySwitching(StateSets from, int source, int subset) {
        return from.openSwitches[source] > 0 && anyStuck(from, source, subset);
    }

    /** Whether they have one that no edge leaves. */
    public boolean anyDeadlock(StateSets from, int source, int subset) {
        return from.openSwitches[source] == 0 && anyStuck(from, source, subset);
    }

    /** Whether they have one at rest that is no deadlock. */
    boolean anyRestingWithEdge(StateSets from, int source, int subset) {
        return images.any(
                from.openSwitches[source] > 0 ? SetKind.Rest.ANY : SetKind.Rest.WITH_STEP, subset, from.shapes[source]);
    }

    /** Returns one of some states of a source that has a property. {@code anyHas} tells whether a subset has such a state. */
    public State pick(StateSets from, int source, int set, IntPredicate anyHas) {
        long[] clocks = sets.kind.pick(set, anyHas);
        State state = codec.unpack(from.markings, source * from.words);
        int[] places = clockPlaces(state);
        for (int clock = 0; clock < clocks.length; clock++) {
            state.clocks()[places[clock]] = clocks[clock];
        }
        return state;
    }

    /** Returns a state of the first source: if there is one, one in which no place's clock is above its limit. There may be no limits. */
    public State pickUpTo(StateSets from, long[] limits) {
        State any = pick(from, 0, from.sets[0], _ -> true);
        int low = limits.length == 0 ? EMPTY : within(from.sets[0], any, place -> new Interval(0, limits[place]));
        return low == EMPTY ? any : pick(from, 0, low, _ -> true);
    }

    /** Whether a set with a state's marking, which is not empty, has that state. */
    public boolean contains(int set, State state) {
        long[] clocks = Arrays.stream(clockPlaces(state))
                .mapToLong(place -> state.clocks()[place])
                .toArray();
        return sets.kind.contains(set, clocks);
    }

    /** Returns the part of a set with a state's marking that is that state. */
    public int only(int set, State state) {
        return within(set, state, place -> new Interval(state.clocks()[place], state.clocks()[place]));
    }

    /** Returns the part of a set with a state's marking in which a place is marked, and its clock has not stopped. */
    public int running(int set, State state, int place) {
        long stop = codec.nets().get(state.configuration()).stop(place);
        return stop == 0 || state.marking()[place] == 0
                ? EMPTY
                : within(set, state, any -> any == place ? new Interval(0, stop - 1) : Interval.ALL);
    }

    /** Returns the part of a set with a state's marking in which each place's clock lies in an interval. */
    int within(int set, State state, IntFunction<Interval> bounds) {
        Interval[] clocks = Arrays.stream(clockPlaces(state)).mapToObj(bounds).toArray(Interval[]::new);

        Box box = sets.layoutOf(set).boxOf(clocks);
        return box == null ? EMPTY : sets.kind.restrict(set, box);
    }

    /** Returns the marked timed places, in the order of their clocks. */
    public int[] clockPlaces(State state) {
        IndexedNet net = codec.nets().get(state.configuration());
        IntArrayList marked = new IntArrayList();
        for (int place : codec.order().places(state.configuration())) {
            if (net.stop(place) > 0 && state.marking()[place] > 0) {
                marked.add(place);
            }
        }
        return marked.toIntArray();
    }

    private MoveFinder finderOf(int configuration) {
        MoveFinder finder = finders[configuration];
        if (finder == null) {
            finder = new MoveFinder(shared, configuration);
            finders[configuration] = finder;
        }
        return finder;
    }
}
