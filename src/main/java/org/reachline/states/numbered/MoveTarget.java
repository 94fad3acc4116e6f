package org.reachline.states.numbered;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import org.reachline.model.ReactionNames;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.part.ClockDiagrams;
import org.reachline.states.part.MarkingKeys;

/**
 * Tells where one step or switch leads. What depends on the source's marking is looked up once for all its states. One thread uses it.
 */
final class MoveTarget {
    static final String NOT_CLOSED = "the kept graph lacks a reachable state";

    private static final int RESET = -1;

    final EdgeAction action;

    private final NumberedGraph graph;
    private final MarkingTable table;
    private final IndexedNet net;

    /** Writes the target's key, given that of the source. */
    private final BiConsumer<long[], long[]> keys;

    /** For each of the target's timed places, the source's place whose clock it goes on with. */
    private final int[] clockSources;

    private final long[] key;

    // These are of the marking that it leads to from the present one. Each level has the value of the clock that stops
    // last.
    private final int[] levelSources;
    private final long[] levelStops;
    private int levels;
    private long row;
    private long firstRank;
    private long root;
    private long visit = -1;

    private MoveTarget(
            NumberedGraph graph,
            int target,
            EdgeAction action,
            BiConsumer<long[], long[]> keys,
            IntUnaryOperator clockSource) {
        this.graph = graph;
        this.action = action;
        this.keys = keys;
        table = graph.tableOf(target);
        net = graph.nets.get(target);
        clockSources = Arrays.stream(table.timedPlaces).map(clockSource).toArray();
        key = new long[table.keys.words()];
        levelSources = new int[clockSources.length];
        levelStops = new long[clockSources.length];
    }

    static MoveTarget ofStep(NumberedGraph graph, int configuration, int[] transitions) {
        MarkingKeys keys = graph.tableOf(configuration).keys;
        long[] change = new long[keys.words()];
        BitSet reset = new BitSet();
        List<String> names = new ArrayList<>();
        for (int index : transitions) {
            Transition transition = graph.nets.get(configuration).transition(index);
            names.add(transition.name());
            for (Transition.Take take : transition.takes()) {
                keys.add(change, take.place(), -take.weight());
                reset.set(take.place());
            }
            for (Transition.Put put : transition.puts()) {
                keys.add(change, put.place(), put.weight());
                reset.set(put.place());
            }
        }

        return new MoveTarget(
                graph,
                configuration,
                new EdgeAction(ReactionNames.listed(names), null),
                (source, target) -> {
                    for (int word = 0; word < change.length; word++) {
                        target[word] = source[word] + change[word];
                    }
                },
                place -> reset.get(place) ? RESET : place);
    }

    static MoveTarget ofSwitch(NumberedGraph graph, Switch change) {
        MarkingKeys from = graph.tableOf(change.source()).keys;
        MarkingKeys to = graph.tableOf(change.target()).keys;
        int[] declared = graph.nets.declared(change.target()).marking();
        int[] clockSources = new int[declared.length];
        Arrays.fill(clockSources, RESET);
        for (Switch.KeptPlace kept : change.kept()) {
            declared[kept.target()] = 0;
            clockSources[kept.target()] = kept.keepsClock() ? kept.source() : RESET;
        }
        long[] fresh = new long[to.words()];
        checkState(to.pack(declared, fresh), NOT_CLOSED);
        return new MoveTarget(
                graph,
                change.target(),
                new EdgeAction(List.of(), change.name()),
                (source, target) -> {
                    System.arraycopy(fresh, 0, target, 0, fresh.length);
                    change.kept().forEach(kept -> to.add(target, kept.target(), from.tokensOf(source, kept.source())));
                },
                place -> clockSources[place]);
    }

    /** Returns about how much of the heap it takes. */
    long bytes() {
        return 400
                + 24L * clockSources.length
                + 16L * key.length
                + 2L * action.label().length();
    }

    /**
     * Gives some edges, which have their sources and waits, the ids of their targets.
     *
     * @param sourceVisit changes whenever the source's marking does
     */
    void findTargets(long sourceVisit, NumberedEdges edges, MemberRanker ranker) {
        NumberedStates states = edges.states;
        if (visit != sourceVisit) {
            visit = sourceVisit;
            findMarking(states.key);
        }
        // The initial state is the first of its marking, so the ids of one marking never wrap round.
        ranker.begin(edges, root, graph.idOf(firstRank));
        for (int level = 0; level < levels; level++) {
            boolean reset = levelSources[level] == RESET;
            ranker.descend(
                    edges, reset ? states.zeros : states.clocks(levelSources[level]), reset ? 0 : levelStops[level]);
        }
    }

    /** Sources come in order, and a step keeps that order. So each target lies a little after the last. */
    private void findMarking(long[] sourceKey) {
        keys.accept(sourceKey, key);
        row = table.find(key, row);
        checkState(row >= 0, NOT_CLOSED);
        firstRank = table.firstRank(row);
        long set = table.setOf(row);
        levels = 0;
        for (int index = 0, clock = 0; index < clockSources.length; index++) {
            int place = table.timedPlaces[index];
            int level = table.keys.tokensOf(key, place) > 0 ? graph.sets.levelOf(set, clock++) : ClockDiagrams.NO_LEVEL;
            if (level > levels || (level != ClockDiagrams.NO_LEVEL && net.stop(place) > levelStops[level - 1])) {
                levels = Math.max(levels, level);
                levelStops[level - 1] = net.stop(place);
                levelSources[level - 1] = clockSources[index];
            }
        }
        root = levels == 0 ? 0 : graph.sets.rootOf(set);
    }
}
