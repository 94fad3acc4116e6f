package org.reachline.semantics.interpreter;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.WholeGraph;

final class TimeLockSearchTest {
    private static final long FIRST_SEED = Long.getLong("reachline.seed", 0);
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 500);

    /** Small models seldom get as far as the cones, so they are asked directly. */
    @Test
    void aFrozenConeIsAlwaysATimeLock() {
        int proved = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
            ParsedModel parsed = ModelReader.parse(
                    Models.sources(DenseModels.sampleOfWholeLanguage(seed).text()));
            Model model = parsed.model();
            if (PlainExplorer.tryExplore(Task.of(model), 1_000).isPresent()) {
                WholeGraph graph = new WholeGraph(parsed);
                TimeLockSearch search = new TimeLockSearch(model, new Interpreter(model));
                List<State> inCones =
                        graph.states().stream().filter(search::hasFrozenCone).toList();

                assertThat(graph.timeLocks()).as("seed %d", seed).containsAll(inCones);
                proved += inCones.isEmpty() ? 0 : 1;
            }
        }
        assertThat(proved).isGreaterThanOrEqualTo(SEEDS / 40);
    }
}
