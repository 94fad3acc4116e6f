package org.reachline.compose;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which configuration a search across switches works on next: always the one nearest to where it began, of those that have
 * something new. So a cycle of near configurations is complete before any beyond it gets a turn. That matters because a complete
 * set has a far smaller diagram than the sets on the way, and the others then begin from it.
 */
final class ConfigurationTurns {
    private final SymbolicTask task;
    private final ToIntFunction<SymbolicSwitch> farEnd;

    /** For each configuration, the switches along which the search leaves it. */
    private final ListMultimap<Integer, SymbolicSwitch> onward;

    private final List<Integer> order;
    private final int[] ranks;

    interface Turn {
        /** Gets the switches at whose other end the set has grown since the last turn. Returns whether it grows here. */
        boolean take(SymbolicConfiguration mode, Set<SymbolicSwitch> news);
    }

    private ConfigurationTurns(
            SymbolicTask task,
            List<Integer> starts,
            Comparator<SymbolicSwitch> preference,
            ToIntFunction<SymbolicSwitch> nearEnd,
            ToIntFunction<SymbolicSwitch> farEnd) {
        this.task = task;
        this.farEnd = farEnd;
        onward = task.passages.stream()
                .filter(passage -> passage.carry().isPresent())
                .sorted(preference)
                .collect(ImmutableListMultimap.toImmutableListMultimap(nearEnd::applyAsInt, passage -> passage));
        SuccessorsFunction<Integer> next = index -> Lists.transform(onward.get(index), farEnd::applyAsInt);
        order = Stream.concat(
                        Streams.stream(Traverser.forGraph(next).breadthFirst(starts)),
                        IntStream.range(0, task.modes.size()).boxed())
                .distinct()
                .toList();
        ranks = new int[order.size()];
        IntStream.range(0, ranks.length).forEach(rank -> ranks[order.get(rank)] = rank);
    }

    /** Of a configuration's targets, those that switch straight back come first, and then those that it must switch to. */
    static ConfigurationTurns forwards(SymbolicTask task) {
        Set<List<Integer>> joined = task.passages.stream()
                .map(passage -> List.of(passage.source(), passage.target()))
                .collect(Collectors.toSet());
        Comparator<SymbolicSwitch> closestFirst = Comparator.<SymbolicSwitch, Boolean>comparing(
                        passage -> !joined.contains(List.of(passage.target(), passage.source())))
                .thenComparing(
                        passage -> !task.model.switches().get(passage.index()).urgent());
        return new ConfigurationTurns(task, task.entries, closestFirst, SymbolicSwitch::source, SymbolicSwitch::target);
    }

    /** Returns the turns of a search backwards from some configurations. This order decides between equally near ones. */
    ConfigurationTurns backwardsFrom(IntPredicate goals) {
        return new ConfigurationTurns(
                task,
                order.stream().filter(goals::test).toList(),
                Comparator.comparingInt(passage -> ranks[passage.source()]),
                SymbolicSwitch::target,
                SymbolicSwitch::source);
    }

    /** Gives each configuration a first turn, and further ones until nothing is new. */
    void run(Turn turn) {
        run(turn, order, ranks, order);
    }

    /** Does the same among some configurations alone. */
    void runWithin(List<Integer> configurations, Turn turn) {
        run(turn, order, ranks, configurations);
    }

    /** Returns where a configuration stands in the order of turns. */
    int rank(int configuration) {
        return ranks[configuration];
    }

    /** Does the same, but always works on the configuration that is nearest to some goals. */
    void runTowards(IntPredicate goals, Turn turn) {
        ConfigurationTurns back = backwardsFrom(goals);
        run(turn, back.order, back.ranks, order);
    }

    private void run(Turn turn, List<Integer> order, int[] ranks, List<Integer> among) {
        Map<Integer, Set<SymbolicSwitch>> news = new HashMap<>();
        BitSet taking = new BitSet();
        among.forEach(index -> taking.set(ranks[index]));
        BitSet due = (BitSet) taking.clone();
        for (int rank = due.nextSetBit(0); rank >= 0; rank = due.nextSetBit(0)) {
            due.clear(rank);
            Set<SymbolicSwitch> own = Objects.requireNonNullElse(news.remove(rank), Set.of());
            if (turn.take(task.modes.get(order.get(rank)), own)) {
                for (SymbolicSwitch passage : onward.get(order.get(rank))) {
                    int far = ranks[farEnd.applyAsInt(passage)];
                    news.computeIfAbsent(far, _ -> new LinkedHashSet<>()).add(passage);
                    due.set(far, taking.get(far));
                }
            }
        }
    }
}
