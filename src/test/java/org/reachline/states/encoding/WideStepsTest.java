package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;
import org.reachline.testing.KnownIssue;

/** An event has many receivers, each with a choice of two transitions. */
class WideStepsTest {
    @ParameterizedTest
    @CsvSource({"PARTS, ''", "PARTS, firing concurrent", "COMPACT_FIELDS, ''", "COMPACT_FIELDS, firing concurrent"})
    void stepsToFewStatesAreAllCountedInLittleRoom(Encoding.Kind kind, String firing) {
        StateGraph graph = open(broadcast(21, 3, firing), kind);
        StateExpander expander = graph.newExpander();
        StateBuffer out = new StateBuffer();

        expander.expand(graph.entry(0), 0, 1, out);

        assertThat(expander.tallies().getFirst().edges()).isEqualTo(1 << 21);
        assertThat(out.length()).isLessThan(3 << 19);
        assertThat(LongStream.range(0, out.length() / graph.words())
                        .mapToObj(index -> graph.unpack(out.words(), (int) index))
                        .distinct())
                .hasSize(1 << 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "firing concurrent"})
    void stepsThatAreTooManyToRememberAgreeWithTheInterpreter(String firing) {
        Task task = broadcast(18, 4, firing);

        GraphSearch.run(task, open(task, Encoding.Kind.PARTS), 1).assertAgreesWithInterpreter(task, firing);
    }

    @Test
    @KnownIssue(
            because = "the successors of a block lie in one array on the heap",
            failsWith = "to be less than: 1572864")
    void stepsToManyStatesTakeLittleRoomAtOnce() {
        StateGraph graph = open(broadcast(21, 21, ""), Encoding.Kind.PARTS);
        StateBuffer out = new StateBuffer();

        graph.newExpander().expand(graph.entry(0), 0, 1, out);

        assertThat(out.length()).isLessThan(3 << 19);
    }

    private static StateGraph open(Task task, Encoding.Kind kind) {
        int[][] widths = Widths.guess(new Probe(new Nets(task)));
        PackedGraphs graphs = new PackedGraphs(task, Store.NONE);
        return graphs.open(new Encoding(kind, 0, widths).toBytes());
    }

    /** The choice of the first few receivers shows in their marking. */
    private static Task broadcast(int receivers, int showing, String firing) {
        StringBuilder text = new StringBuilder("""
                module Sender { output event go = t  place a = 1, b  transition t : a -> b }
                module Same { input event go  place p = 1, q  transition x : p -> q on go  transition y : p -> q on go }
                module Apart { input event go  place p = 1, q, r  transition x : p -> q on go  transition y : p -> r on go }
                configuration Main { instance s : Sender
                """);
        for (int index = 0; index < receivers; index++) {
            text.append("instance r%d : %s connect s.go -> r%d.go\n"
                    .formatted(index, index < showing ? "Apart" : "Same", index));
        }
        return Samples.task(text + "} " + firing);
    }
}
