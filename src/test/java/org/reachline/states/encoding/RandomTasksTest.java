package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;
import org.reachline.semantics.step.Nets;
import org.reachline.states.encoding.field.FieldGraphs;
import org.reachline.states.encoding.part.PartGraphs;
import org.reachline.states.encoding.probe.Probe;
import org.reachline.states.graph.StateGraph;
import org.reachline.testing.DenseModels;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

/** Every way to pack a task must agree with the plain interpreter, in whatever order states are expanded. */
class RandomTasksTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 250);

    @Test
    void theChosenEncodingAgrees() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Task task = RandomModels.untimedTask(seed);
            PackedGraphs graphs = new PackedGraphs(task, Store.NONE);
            GraphSearch.run(task, graphs, graphs.chooseEncoding()).assertAgreesWithInterpreter(task, "seed " + seed);
        }
    }

    @Test
    void compactFieldsAgree() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Task task = RandomModels.untimedTask(seed);
            StateGraph graph = new FieldGraphs(new Nets(task)).compact(widths(task, seed % 2 == 0 ? 0 : 13));
            GraphSearch.run(task, graph, seed).assertAgreesWithInterpreter(task, "seed " + seed);
        }
    }

    @Test
    void netTablesAgree() {
        for (int seed = 0; seed < SEEDS; seed++) {
            Task task = RandomNets.task(seed);
            StateGraph graph = new FieldGraphs(new Nets(task)).compact(widths(task, seed % 3 == 0 ? 13 : 0));
            if (PlainExplorer.tryExplore(task, RandomModels.STATE_LIMIT).isPresent()) {
                GraphSearch.run(task, graph, seed).assertAgreesWithInterpreter(task, "seed " + seed);
            }
        }
    }

    @Test
    void componentTablesAgree() {
        int tabled = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Task task = CanonicalTask.decode(
                    CanonicalTask.of(RandomModels.untimedTask(seed)).bytes());
            Optional<PartGraphs.Found> found = new PartGraphs(new Nets(task), Store.NONE).find(widths(task, 0));
            if (found.isPresent()) {
                tabled++;
                GraphSearch.run(task, found.get().graph(), seed).assertAgreesWithInterpreter(task, "seed " + seed);
            }
        }
        assertThat(tabled).isGreaterThan(SEEDS / 2);
    }

    @Test
    void bothAgreeWhereGuardsHaveChoices() {
        int tabled = 0;
        for (int seed = 0; seed < 8 * SEEDS; seed += 2) {
            Task task = DenseModels.sampleWithChoices(seed).task();
            if (PackedGraphs.canPack(task)) {
                Nets nets = new Nets(task);
                GraphSearch.run(task, new FieldGraphs(nets).compact(widths(task, 0)), seed)
                        .assertAgreesWithInterpreter(task, "fields, seed " + seed);
                Optional<PartGraphs.Found> found = new PartGraphs(nets, Store.NONE).find(widths(task, 0));
                if (found.isPresent()) {
                    tabled++;
                    GraphSearch.run(task, found.get().graph(), seed)
                            .assertAgreesWithInterpreter(task, "tables, seed " + seed);
                }
            }
        }
        assertThat(tabled).isGreaterThan(SEEDS / 4);
    }

    @Test
    void encodingsThatStartTooNarrowAreWidened() {
        for (int seed = 0; seed < SEEDS / 5; seed++) {
            Task task = seed % 2 == 0 ? RandomModels.untimedTask(seed) : RandomNets.task(seed);
            if (PlainExplorer.tryExplore(task, RandomModels.STATE_LIMIT).isPresent()) {
                byte[] narrow = new Encoding(Encoding.Kind.PARTS, 0, Widths.exact(new Probe(new Nets(task)))).toBytes();
                GraphSearch.run(task, new PackedGraphs(task, Store.NONE), narrow)
                        .assertAgreesWithInterpreter(task, "seed " + seed);
            }
        }
    }

    /** Returns widths that fit every reachable state, with some bits to spare. */
    static int[][] widths(Task task, int spareBits) {
        Nets nets = new Nets(task);
        Probe probe = new Probe(nets);
        probe.exhaust(task.entries().stream().map(nets::declared).toList(), Long.MAX_VALUE / 2);
        return Arrays.stream(Widths.exact(probe))
                .map(row -> Arrays.stream(row).map(width -> width + spareBits).toArray())
                .toArray(int[][]::new);
    }
}
