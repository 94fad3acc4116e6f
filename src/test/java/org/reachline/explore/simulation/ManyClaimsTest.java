package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.reachline.explore.Exploration;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.Models;

class ManyClaimsTest {
    private static final int CLAIMS = 6_000;

    /** The judge asks twice whether another run has settled a claim, and each copy of all verdicts once. */
    @Test
    void theVerdictsSoFarAreNotCopiedForEachClaim() {
        ParsedModel parsed = ModelReader.parse(Models.sources(
                "module M { place a = 1  transition t : a[1, inf] -> a }  configuration C { instance m : M }\n"
                        + ExtremeModels.repeat(CLAIMS, "property p# : AG m.a <= # + 1")));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        SearchSimulation world = new SearchSimulation(3, task, 1, 1);
        AtomicInteger questions = new AtomicInteger();

        Exploration exploration = world.startCalmly(world.peers, List.of());
        exploration.shareClaims(new ClaimSharing() {
            @Override
            public boolean isSettled(int claim) {
                questions.incrementAndGet();
                return false;
            }
        });
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofDays(1));

        assertThat(exploration.outcome().getNow(null).verdicts())
                .hasSize(CLAIMS)
                .allMatch(Verdict::holds);
        assertThat(questions).hasValueBetween(2 * CLAIMS, 5 * CLAIMS / 2);
    }

    @Test
    void theAnswerSoFarListsEachClaimEvenIfAnotherRunHasSettledThemAll() {
        ParsedModel parsed = ModelReader.parse(Models.sources(Models.PUSHER + "property p : EF cyl.moving"));
        Task task = Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
        SearchSimulation world = new SearchSimulation(3, task, 1, 1);

        Exploration exploration = world.startCalmly(world.peers, List.of());
        exploration.shareClaims(new ClaimSharing() {
            @Override
            public boolean isSettled(int claim) {
                return true;
            }
        });
        world.timeline.runUntil(exploration.outcome()::isDone, Duration.ofDays(1));

        assertThat(exploration.interim().orElseThrow().verdicts()).hasSameSizeAs(task.claims());
    }
}
