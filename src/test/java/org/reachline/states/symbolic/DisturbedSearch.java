package org.reachline.states.symbolic;

import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * A plain search of a {@link SetGraph}, in batches of random sizes. Between them it collects the sets, clears the tables and
 * starves the memos at random, which a real search does only once it is large.
 */
final class DisturbedSearch {
    private static final int MOST_AT_ONCE = 100;

    private final MarkingCodec codec;
    private final SplittableRandom random;
    private final boolean tinyMemos;
    private final SetGraph graph;
    private final LabelledSets sets;
    private final StateSets sources;
    private final Moves moves;
    private final MarkingGoals markingGoals;
    private final Map<IntList, Integer> visited = new LinkedHashMap<>();
    private final Map<IntList, Integer> pending = new LinkedHashMap<>();
    private final Set<Goal> goals = new HashSet<>();
    private final List<Counts> counts;

    /** The goals are all but standstills. The generosity is that of the codec which was wide enough. */
    record Answer(List<Share> shares, Set<Goal> goals, int generosity) {}

    private static final class Counts {
        long states;
        long edges;
        final BitSet fired = new BitSet();
        boolean switchOnly;
    }

    private DisturbedSearch(MarkingCodec codec, long seed) {
        this.codec = codec;
        random = new SplittableRandom(seed);
        tinyMemos = random.nextBoolean();
        graph = new SetGraph(codec, new MemoryAccount(new MemoryPool(256 << 20)));
        sets = graph.sets();
        sources = graph.newSources(MOST_AT_ONCE);
        moves = graph.newMoves();
        markingGoals = new MarkingGoals(codec, _ -> true);
        counts = IntStream.range(0, codec.nets().size())
                .mapToObj(_ -> new Counts())
                .toList();
    }

    static Answer answer(Task task, long seed) {
        Nets nets = new Nets(task);
        MarkingCodec codec = new MarkingCodec(nets, 0);
        while (true) {
            try {
                return new DisturbedSearch(codec, seed).run();
            } catch (OutgrownException _) {
                codec = new MarkingCodec(nets, codec.nextGenerosity());
            }
        }
    }

    private Answer run() {
        codec.nets().task().entries().forEach(entry -> graph.entry(entry, (marking, set) -> offer(marking, 0, set)));
        while (!pending.isEmpty()) {
            disturb();
            takeSome();
            expand();
        }
        List<Share> shares =
                IntStream.range(0, counts.size()).mapToObj(this::share).toList();
        return new Answer(shares, goals, codec.generosity());
    }

    private void disturb() {
        ClockSets.Roots roots = keep -> {
            visited.replaceAll((_, set) -> keep.applyAsInt(set));
            pending.replaceAll((_, set) -> keep.applyAsInt(set));
        };
        switch (random.nextInt(12)) {
            case 0 -> sets.collect(roots);
            case 1 -> graph.clearTables();
            case 2 -> {
                sets.images.shrink();
                sets.counts.shrink();
            }
            default -> {}
        }
        if (tinyMemos) {
            sets.images.adapt(0);
            sets.counts.adapt(0);
        } else {
            sets.collectIfDue(visited.size(), roots);
        }
    }

    private void takeSome() {
        sources.size = 0;
        int most = random.nextInt(1, sources.capacity() + 1);
        for (IntList marking : pending.keySet().stream().limit(most).toList()) {
            long added = sets.addNew(visited.getOrDefault(marking, EMPTY), pending.remove(marking));
            visited.put(marking, ClockSets.unionOf(added));
            if (ClockSets.newOf(added) != EMPTY) {
                sources.add(marking.toIntArray(), 0, ClockSets.newOf(added));
            }
        }
    }

    private void expand() {
        markingGoals.find(sources, IntArrayList.toList(IntStream.range(0, sources.size)), (goal, _) -> goals.add(goal));
        graph.findMoves(sources, moves);
        for (int source = 0; source < sources.size; source++) {
            countStates(source);
        }
        Arrays.fill(sources.counted, true);
        if (random.nextBoolean()) {
            graph.countEdges(sources, moves);
            addEdges();
            Arrays.fill(sources.counted, random.nextBoolean());
            graph.findImages(sources, moves);
        } else {
            graph.findImages(sources, moves);
            graph.countEdgesOfImages(sources, moves);
            addEdges();
        }
        for (int move = 0; move < moves.size; move++) {
            offer(moves.targets, move * sources.words, moves.images[move]);
        }
    }

    private void addEdges() {
        for (int move = 0; move < moves.size; move++) {
            Counts own = counts.get(sources.configuration(moves.sources[move]));
            own.edges += moves.edges[move];
            if (moves.edges[move] > 0 && moves.step(move) != Moves.SWITCH) {
                IntStream.of(graph.transitionsOf(moves.step(move))).forEach(own.fired::set);
            }
        }
    }

    private void countStates(int source) {
        Counts own = counts.get(sources.configuration(source));
        int set = sources.sets[source];
        own.states += sets.diagrams().size(set);
        own.edges += sets.diagrams().size(set) * sources.exits(source);
        own.switchOnly |= graph.anyOnlySwitching(sources, source, set);
        if (graph.anyDeadlock(sources, source, set)) {
            goals.add(new Goal(Goal.Kind.DEADLOCK, sources.configuration(source), 0));
        }
    }

    private void offer(int[] markings, int at, int set) {
        pending.merge(
                new IntArrayList(markings, at, sources.words), sets.diagrams().intern(set), sets::union);
    }

    private Share share(int configuration) {
        Counts own = counts.get(configuration);
        List<Integer> neverFired = IntStream.range(
                        0, codec.nets().get(configuration).transitionCount())
                .filter(transition -> !own.fired.get(transition))
                .boxed()
                .toList();
        return new Share(BigInteger.valueOf(own.states), BigInteger.valueOf(own.edges), neverFired, own.switchOnly);
    }
}
