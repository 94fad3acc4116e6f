package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.field.FieldGraphs;
import org.reachline.states.encoding.part.PartGraphs;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.graph.StateBuffer;
import org.reachline.states.graph.StateExpander;
import org.reachline.states.graph.StateGraph;
import org.reachline.testing.RandomModels;

/** Checkpoints hold packed states and hints, so packing may change only together with the encoding's version. */
class StoredPackingTest {
    private static final Map<Integer, String> DIGEST_OF_VERSION = Map.of(1, "1c8aee2d6d04eb78d2901c2ca28bd274");
    private static final int STATES = 200;

    @Test
    void packingIsThatOfItsVersion() {
        Hasher digest = Hashing.murmur3_128().newHasher();
        for (int seed = 0; seed < 30; seed++) {
            for (Task task : List.of(RandomModels.untimedTask(seed), RandomNets.task(seed))) {
                int[][] widths = RandomTasksTest.widths(task, 13);
                FieldGraphs fields = new FieldGraphs(new Nets(task));
                addFirstStates(digest, task, fields.simple(widths));
                addFirstStates(digest, task, fields.compact(widths));
            }
            Task task = RandomModels.untimedTask(seed);
            new PartGraphs(new Nets(task), Store.NONE)
                    .find(RandomTasksTest.widths(task, 0))
                    .ifPresent(found -> addFirstStates(digest, task, found.graph()));
        }
        assertThat(digest.hash().toString())
                .as("raise Encoding.VERSION, unless only the random models changed")
                .isEqualTo(DIGEST_OF_VERSION.get(Encoding.VERSION));
    }

    private static void addFirstStates(Hasher digest, Task task, StateGraph graph) {
        StateExpander expander = graph.newExpander();
        Deque<long[]> frontier =
                new ArrayDeque<>(List.of(graph.entry(task.entries().getFirst())));
        try {
            for (int count = 0; count < STATES && !frontier.isEmpty(); count++) {
                long[] state = frontier.remove();
                LongStream.of(state).forEach(digest::putLong);
                digest.putInt(graph.unpack(state, 0).hashCode());
                StateBuffer successors = new StateBuffer();
                expander.expand(state, 0, 1, successors);
                IntStream.range(0, successors.length() / state.length)
                        .mapToObj(index -> Arrays.copyOfRange(
                                successors.words(), index * state.length, (index + 1) * state.length))
                        .sorted(Arrays::compare)
                        .forEach(frontier::add);
            }
        } catch (OutgrownException e) {
            digest.putInt(e.source().hashCode());
        }
    }
}
