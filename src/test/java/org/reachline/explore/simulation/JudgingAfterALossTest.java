package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.explore.Exploration;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

class JudgingAfterALossTest {
    private final ParsedModel parsed = ModelReader.parse(Models.sources("""
            module Order { place todo = 9, done  transition make : todo [1, 3] -> done }
            configuration Line { instance a : Order  instance b : Order }
            property ends : AF a.done + b.done == 18"""));
    private final Task task =
            new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));

    @Test
    @KnownIssue(because = "a search saves nothing of the property at hand", failsWith = "the time to judge the rest")
    void aSearchGoesOnFromTheMiddleOfAProperty() {
        SearchSimulation calm = new SearchSimulation(0, task, 0, 4);
        long wholeNanos = nanosToJudge(calm, calm.startCalmly(calm.peers, List.of()), Duration.ofHours(1));

        SearchSimulation world = new SearchSimulation(0, task, 0, 4);
        Exploration first = world.startCalmly(world.peers, List.of());
        nanosToJudge(world, first, Duration.ofNanos(wholeNanos * 9 / 10));
        assertThat(first.outcome()).isNotDone();
        world.restart(world.node(world.peers.getLast()));
        Exploration second = world.startAfterFault(world.peers);
        long restNanos = nanosToJudge(world, second, Duration.ofHours(1));

        world.awaitRightOutcome(second);
        assertThat(restNanos).as("the time to judge the rest").isLessThan(wholeNanos / 2);
    }

    private static long nanosToJudge(SearchSimulation world, Exploration search, Duration limit) {
        world.timeline.runUntil(() -> search.progress().judging() != null, Duration.ofHours(1));
        long startNanos = world.timeline.nowNanos();
        world.timeline.runUntil(search.outcome()::isDone, limit);
        return world.timeline.nowNanos() - startNanos;
    }
}
