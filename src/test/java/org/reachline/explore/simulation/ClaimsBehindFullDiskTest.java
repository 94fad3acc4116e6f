package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Failures;
import org.reachline.explore.Exploration;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** The disks refuse all files of states from the first claim on, until the owners have deleted theirs. */
final class ClaimsBehindFullDiskTest {
    private final ParsedModel parsed = ModelReader.parse(Models.sources("""
            module Counter { place left = 12, done  anytime transition count : left -> done }
            configuration Grid { instance a : Counter  instance b : Counter  instance c : Counter }
            property first : AG EF not a.left  property second : AG EF not b.left  property third : AG EF c.left"""));
    private final Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));

    @ParameterizedTest
    @CsvSource({"DISK_FULL, 1", "OVER_BUDGET, 1", "DISK_FULL, 2"})
    void theLaterClaimsAreJudged(NoVerdictException.Reason reason, int nodes) {
        Outcome plain = PlainExplorer.explore(Task.of(parsed.model()));
        SearchSimulation world = new SearchSimulation(
                3, task, SimulatedSearchNode.MEMORY_BYTES * 3 / plain.work().exploredStates(), nodes);
        world.lastResort = true;
        Exploration exploration = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(() -> exploration.interim().isPresent(), Duration.ofDays(1));

        world.spillRefusal = new NoVerdictException(reason, "no room");
        world.timeline.runUntil(() -> world.coverage.spilledFiles == 0, Duration.ofDays(1));
        world.spillRefusal = null;
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofDays(1));

        Outcome known = exploration.interim().orElseThrow();
        assertThat(known.shares()).isEqualTo(plain.shares());
        assertThat(known.undecidedClaims()).as("the undecided claims").isOne();
        assertThat(known.verdicts().getFirst()).isEqualTo(Verdict.UNDECIDED);
        assertThat(known.verdicts()).extracting(Verdict::holds).containsExactly(false, true, false);
        assertThat(exploration.outcome().exceptionNow()).matches(failure -> Failures.hasReason(failure, reason));
    }
}
