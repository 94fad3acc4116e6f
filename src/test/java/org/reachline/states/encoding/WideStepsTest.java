package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;
import org.reachline.testing.ExtremeModels;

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

    @ParameterizedTest
    @CsvSource({"PARTS, ''", "PARTS, firing concurrent", "COMPACT_FIELDS, ''"})
    void stepsToManyStatesTakeLittleRoomAtOnce(Encoding.Kind kind, String firing) {
        StateGraph graph = open(broadcast(21, 21, firing), kind);

        assertThat(successorsInPieces(graph)).isEqualTo(1 << 21);
    }

    @Test
    void manyConcurrentTransitionsTakeLittleRoomAtOnce() {
        Task task = Samples.task(
                "firing concurrent  module M { place p = 1, q  transition x : p -> q } configuration C { %s }"
                        .formatted(ExtremeModels.repeat(22, "instance m# : M")));

        assertThat(successorsInPieces(open(task, Encoding.Kind.PARTS))).isEqualTo((1 << 22) - 1);
    }

    /** In the smaller memory the search goes to disk, and the search for the path lacks room in the middle of the step. */
    @ParameterizedTest
    @ValueSource(ints = {20, 512})
    void aSearchCountsAllThatIsHandedOn(int megabytes, @TempDir Path folder) {
        try (LocalExplorer explorer =
                new LocalExplorer(folder, new MemoryPool((long) megabytes << 20), new TaskSpaces())) {
            Outcome outcome = explorer.start(
                            CanonicalTask.of(broadcast(20, 20, "")).bytes(), CheckOptions.DEFAULT, 1)
                    .outcome()
                    .join();

            assertThat(outcome.shares().getFirst().states()).isEqualTo(1 + (1 << 20));
            assertThat(outcome.shares().getFirst().edges()).isEqualTo(1 << 20);
            assertThat(outcome.witnesses()).hasSize(1);
        }
    }

    /** Returns how many different ones the entry has, each by one edge. */
    private static int successorsInPieces(StateGraph graph) {
        LongOpenHashSet different = new LongOpenHashSet();
        Consumer<StateBuffer> take = piece -> {
            assertThat(piece.length()).isLessThan(3 << 19);
            for (int at = 0; at < piece.length(); at += graph.words()) {
                different.add(Arrays.stream(piece.words(), at, at + graph.words())
                        .reduce(0, (hash, word) -> HashCommon.murmurHash3(hash + word)));
            }
            piece.setLength(0);
        };
        StateBuffer out = new StateBuffer(take);
        StateExpander expander = graph.newExpander();
        expander.expand(graph.entry(0), 0, 1, out);
        take.accept(out);
        assertThat(expander.tallies().getFirst().edges()).isEqualTo(different.size());
        return different.size();
    }

    /** Each of the 24 modes has 8,192 situations, with a list of over 1 KiB each. */
    @Test
    void shortListsOfStepsShareAFixedRoom() {
        Task task = Samples.task("""
                module Scan { output event go = t  place a = 1  transition t : a -> a }
                module Same { input event go  place p = 1  transition x : p -> p on go  transition y : p -> p on go }
                module Sensor { input event go  place off = 1, lit  transition rise : off -> lit  transition clear : lit -> off on go }
                configuration C { instance s : Scan %s %s }  initial C %s""".formatted(
                        ExtremeModels.repeat(4, "instance r# : Same connect s.go -> r#.go"),
                        ExtremeModels.repeat(13, "instance n# : Sensor connect s.go -> n#.go"),
                        ExtremeModels.repeat(23, "configuration D# extends C {} switch to# : C -> D#")));
        StateGraph real = open(task, Encoding.Kind.PARTS);
        StateExpander expander = real.newExpander();
        StateGraph graph = Reflection.newProxy(
                StateGraph.class,
                (_, method, arguments) ->
                        method.getName().equals("newExpander") ? expander : method.invoke(real, arguments));
        long beforeBytes = usedHeapBytes();

        assertThat(GraphSearch.run(task, graph, 1).tallies()).hasSize(24);

        assertThat(usedHeapBytes() - beforeBytes).isLessThan(100 << 20);
        assertThat(expander.tallies()).allMatch(tally -> tally.states().longValue() == 1 << 13);
    }

    private static long usedHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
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
