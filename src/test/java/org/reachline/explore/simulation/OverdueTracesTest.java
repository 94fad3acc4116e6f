package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.explore.Exploration;
import org.reachline.explore.group.SearchLimits;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

final class OverdueTracesTest {
    @Test
    void aSearchGivesItsVerdictsWithoutTheTracesThatTakeTooLong() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Counter { place left = 11, done  transition count : left -> done }
                configuration Grid { instance a : Counter  instance b : Counter }
                property stays : AG a.left  property ends : AF b.done  property back : AG EF b.left"""));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        SearchSimulation world = new SearchSimulation(1, task, 0, 2);
        world.limits = new SearchLimits(1 << 10, 1 << 12, 4, 4, 0, 1_000_000, 0, Long.MAX_VALUE, 6, 0, Long.MIN_VALUE);

        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofHours(1));

        Outcome outcome = exploration.outcome().resultNow();
        assertThat(outcome.shares()).isEqualTo(PlainExplorer.explore(task).shares());
        assertThat(outcome.undecidedClaims()).isZero();
        assertThat(outcome.verdicts()).extracting(Verdict::holds).containsExactly(false, true, false);
        assertThat(outcome.verdicts()).extracting(Verdict::lacksTrace).containsExactly(true, false, true);
        assertThat(outcome.witnesses())
                .singleElement()
                .matches(deadlock -> PlainExplorer.confirms(task.model(), deadlock));
    }
}
