package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.store.Store;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;

class PackedGraphsTest {
    @Test
    void aLineTakesAFewBitsAStationAndEmitsFewOfItsEdges() {
        Task task = Samples.task(Samples.line(3));
        StateGraph graph = open(task, Store.NONE);
        GraphSearch search = GraphSearch.run(task, graph, 1);

        search.assertAgreesWithInterpreter(task, "line");
        assertThat(graph.stateBits()).isLessThanOrEqualTo(20);
        assertThat(search.emitted())
                .isLessThan(search.tallies().getFirst().edges().longValue() * 3 / 4);
    }

    @Test
    void aTaskWithClocksIsRefused() {
        Task task = Samples.task(Samples.timedLine(1));

        assertThatThrownBy(() -> new PackedGraphs(task, Store.NONE)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aNetDropsImpliedPlacesAndEmitsFewOfItsEdges() {
        Task task = Samples.task(Samples.cells(4, 3));
        StateGraph graph = open(task, Store.NONE);
        GraphSearch search = GraphSearch.run(task, graph, 1);

        search.assertAgreesWithInterpreter(task, "cells");
        assertThat(graph.stateBits()).isEqualTo(4 * 2 * 2);
        assertThat(search.emitted())
                .isLessThan(search.tallies().getFirst().edges().longValue() / 2);
    }

    @Test
    void placesThatShareOneTokenShareOneField() {
        assertThat(open(Samples.task(Samples.cells(20, 1)), Store.NONE).stateBits())
                .isEqualTo(20 * 2);
    }

    @Test
    void aLineThatFiresConcurrentlyAgrees() {
        Task task = Samples.task(Samples.line(2) + "firing concurrent");

        GraphSearch.run(task, open(task, Store.NONE), 1).assertAgreesWithInterpreter(task, "concurrent");
    }

    @Test
    void aSwitchCarriesTheKeptParts() {
        Task task = Samples.task(Samples.line(2) + "switch again : Line -> Line when s3.busy keep s1");

        GraphSearch.run(task, open(task, Store.NONE), 1).assertAgreesWithInterpreter(task, "kept parts");
    }

    @Test
    void rivalsThatLackOneOfTheirEventsDoNotMultiplyTheSearch() {
        StringBuilder net =
                new StringBuilder("place go = 1, fault transition tick : go -> transition alarm : fault ->");
        for (int cell = 0; cell < 60; cell++) {
            net.append(" place pN = 1 transition runN : pN -> on tick transition stopN : pN -> on tick and alarm"
                    .replace("N", Integer.toString(cell)));
        }
        Task task = Samples.task(Samples.net(net.toString()));

        GraphSearch.run(task, open(task, Store.NONE), 1).assertAgreesWithInterpreter(task, "rivals");
    }

    @Test
    void storedSpacesGiveTheSamePackedStatesAsFreshOnes() {
        Task task = Samples.task(Samples.line(2).replace("waiting = 1", "waiting = 700"));
        Map<ByteBuffer, byte[]> entries = new ConcurrentHashMap<>();
        Store store = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return Optional.ofNullable(entries.get(ByteBuffer.wrap(key)));
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                entries.put(ByteBuffer.wrap(key), value);
                return true;
            }
        };
        byte[] encoding = new PackedGraphs(task, store).chooseEncoding();

        assertThat(entries).isNotEmpty();
        assertThat(firstSuccessors(new PackedGraphs(task, store).open(encoding)))
                .isEqualTo(firstSuccessors(new PackedGraphs(task, Store.NONE).open(encoding)));
    }

    @Test
    void aModuleThatIsUnboundedAloneIsCappedAndThenWidened() {
        Task task = Samples.task("""
                module Counter {
                  input event up, down
                  place count
                  transition raise : -> count on up
                  transition lower : count -> on down
                }
                module Pool {
                  output event out = lend
                  output event in = restore
                  place free = 300, lent
                  transition lend : free -> lent
                  transition restore : lent -> free
                }
                configuration C {
                  instance pool : Pool instance counter : Counter
                  connect pool.out -> counter.up connect pool.in -> counter.down
                  invariant low : counter.count < 300
                }""");
        byte[] narrow = new Encoding(Encoding.Kind.PARTS, 0, Widths.exact(new Probe(new Nets(task)))).toBytes();
        PackedGraphs graphs = new PackedGraphs(task, Store.NONE);

        assertThatThrownBy(() -> GraphSearch.run(task, graphs.open(narrow), 1)).isInstanceOf(OutgrownException.class);
        GraphSearch.run(task, graphs, narrow).assertAgreesWithInterpreter(task, "counter");
    }

    @Test
    void aStateWithTooManyEdgesIsRefused() {
        StringBuilder net = new StringBuilder("place a0 = 1, a1 = 1, a2 = 1");
        for (int rival = 0; rival < 3 * 260; rival++) {
            net.append(" transition t%d : a%d ->".formatted(rival, rival % 3));
        }
        Task task = Samples.task(Samples.net(net.toString()) + " firing concurrent");

        assertThatThrownBy(() -> GraphSearch.run(task, open(task, Store.NONE), 1))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("edges leave one state");
    }

    private static StateGraph open(Task task, Store store) {
        PackedGraphs graphs = new PackedGraphs(task, store);
        return graphs.open(graphs.chooseEncoding());
    }

    /** Returns the start of the tree of paths from the entry. */
    private static long[] firstSuccessors(StateGraph graph) {
        StateExpander expander = graph.newExpander();
        StateBuffer out = new StateBuffer();
        expander.expand(graph.entry(0), 0, 1, out);
        for (int next = 0; !out.full(); next++) {
            expander.expand(out.words(), next, next + 1, out);
        }
        return Arrays.copyOf(out.words(), out.length());
    }
}
