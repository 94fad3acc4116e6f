package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.explore.Assignment;
import org.reachline.explore.Exploration;
import org.reachline.explore.GraphShelf;
import org.reachline.model.Move;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.MemoryNetwork;
import org.reachline.testing.Models;

/** Tasks of a few states that strain the messages between nodes, or that no worker could finish. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ExtremeTasksTest {
    private static final List<String> NAMES = List.of("a", "b", "c");

    @TempDir
    Path folder;

    private final MemoryNetwork network = new MemoryNetwork();
    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final List<NodeExplorer> nodes = new ArrayList<>();
    private final LongAccumulator largestMessage = new LongAccumulator(Math::max, 0);

    @AfterEach
    void stop() {
        nodes.forEach(NodeExplorer::close);
        network.close();
    }

    @Test
    void theDeepestFormulaReachesTheOtherNodes() {
        Verdict verdict =
                start(ExtremeModels.deepFormula(97)).outcome().join().verdicts().getFirst();

        assertThat(verdict.holds()).isFalse();
        assertThat(verdict.trace().moves()).hasSize(1);
    }

    @Test
    void theEdgesOfALongWaitAreLookedUpInSmallMessages() {
        String property = "property p : oven.working leads to oven.done within 5";

        Verdict verdict = start(ExtremeModels.oven(20_000, 300) + property)
                .outcome()
                .join()
                .verdicts()
                .getFirst();

        assertThat(verdict.trace().moves()).extracting(Move::delay).containsExactly(1L, 20_000L);
        assertThat(largestMessage.get()).isLessThan(4 << 20);
    }

    @Test
    void manyGoalsOfALargeNetAreReportedInSmallMessages() {
        List<Witness> witnesses =
                start(ExtremeModels.emergencyStop(2_500)).outcome().join().witnesses();

        assertThat(witnesses).hasSize(2_500);
        assertThat(witnesses).filteredOn(witness -> !witness.traceLeftOut()).hasSizeBetween(2_000, 2_200);
        assertThat(largestMessage.get()).isLessThan(4 << 20);
    }

    @Test
    void aCancelEndsAWorkerInTheMiddleOfOneMarking() throws InterruptedException {
        Exploration exploration = start(ExtremeModels.sensors(60));
        while (!anyWorkerIn("StepBuilder")) {
            Thread.sleep(10);
        }

        exploration.cancel();

        assertThatThrownBy(exploration.outcome()::join).hasMessageContaining("cancelled");
        while (memory.usedBytes() > 0) {
            Thread.sleep(10);
        }
        assertThat(anyWorkerIn("StepBuilder")).isFalse();
    }

    private static boolean anyWorkerIn(String className) {
        return Thread.getAllStackTraces().entrySet().stream()
                .filter(thread -> thread.getKey().getName().startsWith("explore-worker"))
                .flatMap(thread -> Stream.of(thread.getValue()))
                .anyMatch(frame -> frame.getClassName().endsWith(className));
    }

    private Exploration start(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        NAMES.forEach(name -> nodes.add(new NodeExplorer(
                measured(network.join(name)), folder.resolve(name), memory, Grids.TASKS, GraphShelf.NONE, 1)));
        Assignment assignment = new Assignment(
                "run",
                1,
                CanonicalTask.of(task).bytes(),
                Grids.options(NAMES.size(), Long.MAX_VALUE, 3_600_000),
                Lists.transform(NAMES, name -> new Assignment.Member(MemoryNetwork.peer(name), 1)),
                List.of(),
                () -> false);
        return nodes.getFirst().start(assignment, new FileCheckpointLog(folder, assignment.task(), _ -> {}));
    }

    private Transport measured(Transport links) {
        return Reflection.newProxy(Transport.class, (_, method, arguments) -> {
            if (method.getName().equals("send")) {
                largestMessage.accumulate(((byte[]) arguments[2]).length);
            }
            return method.invoke(links, arguments);
        });
    }
}
