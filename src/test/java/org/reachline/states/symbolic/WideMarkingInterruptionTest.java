package org.reachline.states.symbolic;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.task.Task;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.testing.Models;

/** One marking can have thousands of moves, each of which costs a pass over thousands of clocks. */
final class WideMarkingInterruptionTest {
    /** The images of few cells are found by actions, and those of many by single states. */
    @ParameterizedTest
    @ValueSource(ints = {20, 200})
    void theImagesOfOneMarkingEndWhenTheyAreNoLongerWanted(int cells) {
        SetGraph graph = graphOf(cells);
        StateSets source = graph.newSources(1);
        graph.entry(0, (marking, set) -> source.add(marking, 0, set));
        Moves moves = graph.newMoves();
        graph.findMoves(source, moves);

        assertEndsMidway(() -> graph.findImages(source, moves));
    }

    @Test
    void soDoesTheSearchForClocksThatShareALevel() {
        long[] stops = LongStream.rangeClosed(1, 2_000).toArray();
        SingleStates singles = new SingleStates(graphOf(1).sets());

        assertEndsMidway(() -> singles.setOf(stops, (state, clock) -> state == clock ? stops[clock] : 0, stops.length));
    }

    private static void assertEndsMidway(Runnable work) {
        int[] polls = {0};
        assertThatThrownBy(() -> Interruption.run(() -> ++polls[0] > 10, work))
                .isInstanceOf(CancellationException.class);
    }

    private static SetGraph graphOf(int cells) {
        String timers = IntStream.range(0, cells)
                .mapToObj(cell -> "place p# = 1, q# transition t# : p#[2, inf] -> q#".replace("#", "" + cell))
                .collect(joining("\n"));
        Task task = Task.of(Models.parse("module M { " + timers + " } configuration C { instance m : M }"));
        return new SetGraph(new MarkingCodec(new Nets(task), 0), new MemoryAccount(new MemoryPool(256 << 20)));
    }
}
