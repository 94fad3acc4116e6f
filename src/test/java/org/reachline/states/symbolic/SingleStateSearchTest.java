package org.reachline.states.symbolic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.states.clocks.Sets.EMPTY;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.step.SuccessorLister;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;

class SingleStateSearchTest {
    @Test
    void searchesOfAnyLengthMixWithSetsAndReachEveryState() {
        long singly = 0;
        for (int seed = 0; seed < 400; seed++) {
            DenseModels.Sample sample = DenseModels.sampleOfWholeLanguage(seed);
            Search search = new Search(sample.task(), MarkingCodec.WIDEST, seed);
            assertThat(Arrays.stream(search.run()).mapToObj(BigInteger::valueOf))
                    .as(sample.text())
                    .containsExactlyElementsOf(sample.expected().shares().stream()
                            .map(Share::states)
                            .toList());
            singly += search.expandedSingly;
        }
        assertThat(singly).isGreaterThan(5_000);
    }

    @Test
    void aCounterThatOutgrowsItsFieldIsReported() {
        Task task = Task.of(Models.parse("""
                module M { place p = 1, parts transition t : p[2, inf] -> p + parts }
                configuration C { instance m : M }"""));
        assertThatThrownBy(new Search(task, 0, 0)::run).isInstanceOf(OutgrownException.class);
    }

    /** Expands each pending set by a search of a random length, or as a set if that is too short. */
    private static final class Search {
        final Map<IntArrayList, Integer> visited = new HashMap<>();
        final SequencedMap<IntArrayList, Integer> pending = new LinkedHashMap<>();
        final MemoryAccount memory = new MemoryAccount(new MemoryPool(64 << 20));
        final SplittableRandom random;
        final SetGraph graph;
        long expandedSingly;

        Search(Task task, int generosity, long seed) {
            random = new SplittableRandom(seed);
            graph = new SetGraph(new MarkingCodec(new Nets(task), generosity), memory);
            task.entries().forEach(entry -> graph.entry(entry, into(pending)));
        }

        long[] run() {
            while (!pending.isEmpty()) {
                Map.Entry<IntArrayList, Integer> next = pending.pollFirstEntry();
                long added = graph.sets().addNew(visited.getOrDefault(next.getKey(), EMPTY), next.getValue());
                visited.put(next.getKey(), ClockSets.unionOf(added));
                if (ClockSets.newOf(added) != EMPTY) {
                    StateSets source = graph.newSources(1);
                    source.add(
                            next.getKey().elements(), 0, graph.sets().diagrams().intern(ClockSets.newOf(added)));
                    expand(source);
                }
            }
            long[] states = new long[graph.codec().nets().size()];
            visited.forEach((marking, set) -> states[graph.codec().configurationOf(marking.elements(), 0)] +=
                    graph.sets().diagrams().size(set));
            return states;
        }

        void expand(StateSets source) {
            SuccessorLister successors = new SuccessorLister(graph.codec().nets());
            try (MemoryAccount borrowed = memory.newAccount()) {
                SingleStateSearch search =
                        new SingleStateSearch(graph, successors, borrowed, 100 << random.nextInt(10));
                if (!search.startFrom(source)) {
                    Moves moves = graph.newMoves();
                    graph.findMoves(source, moves);
                    graph.findImages(source, moves);
                    for (int move = 0; move < moves.size; move++) {
                        int at = move * source.words;
                        into(pending)
                                .accept(Arrays.copyOfRange(moves.targets, at, at + source.words), moves.images[move]);
                    }
                }
                search.finish(
                        marking -> visited.getOrDefault(IntArrayList.wrap(marking), EMPTY),
                        into(visited),
                        into(pending));
                expandedSingly += search.expandedStates();
            }
        }

        SetGraph.Sink into(Map<IntArrayList, Integer> sets) {
            return (marking, set) -> sets.merge(
                    IntArrayList.wrap(marking), graph.sets().diagrams().intern(set), graph.sets()::union);
        }
    }
}
