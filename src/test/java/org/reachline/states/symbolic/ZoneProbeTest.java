package org.reachline.states.symbolic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.states.clocks.Sets.EMPTY;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.clocks.Interval;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;

/** Drives a graph of zones by hand, as a proof on hulls does. */
class ZoneProbeTest {
    private final MemoryAccount memory = new MemoryAccount(new MemoryPool(1 << 28));

    @Test
    void hullsHoldEveryReachableStateInOneZoneForEachMarking() {
        int larger = 0;
        for (long seed = 0; seed < 150; seed++) {
            Task task = DenseModels.sampleOfWholeLanguage(seed).task();
            try (MemoryAccount own = memory.newAccount()) {
                SetGraph graph =
                        new SetGraph(new MarkingCodec(new Nets(task), MarkingCodec.WIDEST), ClockSetKind.ZONES, own);
                Map<IntArrayList, Integer> exact = search(graph, graph.sets()::addNew, Integer.MAX_VALUE);
                Map<IntArrayList, Integer> hulls = search(graph, new ZoneProbe(graph)::addToHull, 10 * exact.size());
                ClockSets store = graph.sets().store();
                for (IntArrayList marking :
                        hulls.size() < 10 * exact.size() ? exact.keySet() : Set.<IntArrayList>of()) {
                    int hull = hulls.get(marking);
                    int states = exact.get(marking);
                    assertThat(store.weight(hull)).isOne();
                    assertThat(store.difference(
                                    graph.sets().kind.fit(states, hull),
                                    graph.sets().kind.fit(hull, states)))
                            .isEqualTo(EMPTY);
                    larger += store.size(hull) > store.size(states) ? 1 : 0;
                }
            }
        }
        assertThat(larger).isPositive();
    }

    @Test
    void aGraphOfHullsKeepsOneZoneWhereAnExactSearchNeedsSeveral() {
        Nets nets = new Nets(Task.of(Models.parse("""
     module Lamp(lo, hi) { place lit = 1  transition blink : lit[lo, hi] -> lit }
     configuration Line { instance a : Lamp(700, 900)  instance b : Lamp(1100, 1500) }""")));
        List<Long> weights = new ArrayList<>();
        List<Long> sizes = new ArrayList<>();
        for (ClockSetKind kind : List.of(ClockSetKind.ZONES, ClockSetKind.HULLS)) {
            SetGraph graph = new SetGraph(new MarkingCodec(nets, MarkingCodec.WIDEST), kind, memory);
            int states = Iterables.getOnlyElement(
                    search(graph, graph.sets()::addNew, 2).values());
            weights.add(graph.sets().store().weight(states));
            sizes.add(graph.sets().store().size(states));
        }

        assertThat(weights).containsExactly(2L, 1L);
        assertThat(sizes).containsExactly(901L + 1500, 901L * 1501);
    }

    @Test
    void aClockHasItsRangeInASetAndWhenAMoveFires() {
        Model model = Models.parse("""
      module Cell { place first = 1, second, third, watch = 1
        transition begin : first[1000, 1500] -> second
        anytime transition end : second[200, 300] -> third
        transition alarm : watch[1750, inf] -> }
      configuration Line { instance c : Cell }""");
        int watch = Lists.transform(model.configurations().getFirst().places(), Place::name)
                .indexOf("c.watch");
        SetGraph graph = new SetGraph(
                new MarkingCodec(new Nets(Task.of(model)), MarkingCodec.WIDEST), ClockSetKind.ZONES, memory);
        ZoneProbe probe = new ZoneProbe(graph);
        StateSets source = graph.newSources(1);
        Moves moves = graph.newMoves();
        graph.entry(0, (marking, set) -> source.add(marking, 0, set));
        graph.findMoves(source, moves);
        graph.findImages(source, moves);
        assertThat(probe.clockIn(source, 0, watch)).isEqualTo(new Interval(0, 0));
        assertThat(probe.clockAt(source, moves, 0, watch)).isEqualTo(new Interval(1000, 1500));

        source.size = 0;
        source.add(moves.targets, 0, moves.images[0]);
        graph.findMoves(source, moves);
        assertThat(probe.clockIn(source, 0, watch)).isEqualTo(new Interval(1000, 1500));
        assertThat(IntStream.range(0, moves.size).mapToObj(move -> probe.clockAt(source, moves, move, watch)))
                .containsExactlyInAnyOrder(new Interval(1200, 1750), new Interval(1750, 1750));
    }

    /** Stops at so many markings, since hulls may reach markings without end. */
    private static Map<IntArrayList, Integer> search(
            SetGraph graph, ToLongBiFunction<Integer, Integer> add, int mostMarkings) {
        Map<IntArrayList, Integer> known = new HashMap<>();
        Queue<Map.Entry<int[], Integer>> pending = new ArrayDeque<>();
        SetGraph.Sink offer = (marking, set) -> {
            long added = add.applyAsLong(
                    known.getOrDefault(IntArrayList.wrap(marking), EMPTY),
                    graph.sets().store().intern(set));
            known.put(IntArrayList.wrap(marking), ClockSets.unionOf(added));
            if (ClockSets.newOf(added) != EMPTY) {
                pending.add(Map.entry(marking, ClockSets.newOf(added)));
            }
        };
        graph.codec().nets().task().entries().forEach(entry -> graph.entry(entry, offer));
        MarkingExpansion expansion = new MarkingExpansion(graph, _ -> false);
        while (!pending.isEmpty() && known.size() < mostMarkings) {
            Map.Entry<int[], Integer> next = pending.remove();
            expansion.open(next.getKey(), next.getValue()).expand(offer);
        }
        return known;
    }
}
