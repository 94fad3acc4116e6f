package org.reachline.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;

class RandomModelsTest {
    @Test
    void restylingKeepsEveryAnswer() {
        for (long seed = 0; seed < 60; seed++) {
            Draft draft = RandomModels.draft(seed);
            assertThat(answers(draft.restyled(seed).model()))
                    .as("seed %s", seed)
                    .containsExactlyInAnyOrderElementsOf(answers(draft.model()));
        }
    }

    @Test
    void changesOftenChangeTheAnswer() {
        long different = LongStream.range(0, 40)
                .filter(seed -> {
                    Draft draft = RandomModels.draft(seed);
                    return !answers(draft.changed(seed).model()).equals(answers(draft.model()));
                })
                .count();
        assertThat(different).isGreaterThan(8);
    }

    @Test
    void witnessesOfEveryKindReplay() {
        Set<Goal.Kind> kinds = new HashSet<>();
        for (long seed = 0; seed < 60; seed++) {
            Task task = RandomModels.task(seed);
            for (Witness witness : PlainExplorer.explore(task).witnesses()) {
                assertThat(PlainExplorer.confirms(task.model(), witness))
                        .as("seed %s", seed)
                        .isTrue();
                kinds.add(witness.goal().kind());
            }
        }
        assertThat(kinds).containsExactlyInAnyOrder(Goal.Kind.DEADLOCK, Goal.Kind.INVARIANT, Goal.Kind.EXIT);
    }

    private static List<String> answers(Model model) {
        return PlainExplorer.explore(model).shares().stream()
                .map(share -> share.states() + " " + share.edges() + " "
                        + share.neverFired().size() + " " + share.switchOnly())
                .toList();
    }
}
