package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.explore.Exploration;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.ClaimAtHand;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.testing.Models;

/** What a search shows before it ends, which is all that a job has at its time limit. */
class InterimTest {
    @Test
    void theCountsComeBeforeAnyVerdictAndEachVerdictBeforeTheNextIsSought() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Order { place todo = 5, done  transition make : todo[1, inf] -> done }
                configuration A { instance order : Order }
                property ends : AF order.done == 5
                property begins : AF order.done
                property few : AG order.done < 6"""));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        SearchSimulation world = new SearchSimulation(0, task, 0, 2);
        Exploration search = world.startCalmly(world.peers, List.of());

        List<Integer> cheapestFirst = List.of(3, 1, 2);
        for (int number = 1; number <= 3; number++) {
            ClaimAtHand claim = new ClaimAtHand(cheapestFirst.get(number - 1), 3, null);
            world.timeline.runUntil(() -> claim.equals(search.progress().judging()), Duration.ofHours(1));

            Outcome soFar = search.interim().orElseThrow();
            assertThat(search.progress().phase().word()).isEqualTo("judging");
            assertThat(soFar.shares().getFirst().states()).isEqualTo(6);
            assertThat(soFar.verdicts()).filteredOn(Verdict::holds).hasSize(number - 1);
            assertThat(soFar.undecidedClaims()).isEqualTo(4 - number);
        }
    }

    @ParameterizedTest
    @CsvSource({"transition leave : b -> rest, 0", "'', 1"})
    void timeLocksAreJudgedBeforeThePropertiesGetTheirTraces(String wayOut, int locks) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Loop { place a, b, rest = 1
                  transition there : a -> b  transition back : b -> a  transition enter : rest[2, inf] -> a  %s }
                module Order { place todo = 5, done  transition make : todo[1, inf] -> done }
                configuration A { instance loop : Loop  instance order : Order }
                property few : AG order.done < 2""".formatted(wayOut)));
        Task task = new Task(parsed.model(), List.of(0), false, Lists.transform(parsed.properties(), Property::claim));
        SearchSimulation world = new SearchSimulation(0, task, 0, 2);

        Exploration search = world.startCalmly(world.peers, List.of());
        world.timeline.runUntil(
                () -> search.interim().filter(Outcome::knowsTimeLocks).isPresent(), Duration.ofHours(1));

        Outcome first = search.interim().orElseThrow();
        assertThat(first.verdicts()).singleElement().matches(Verdict::lacksTrace);
        assertThat(first.witnesses())
                .filteredOn(witness -> witness.goal().kind() == Goal.Kind.TIME_LOCK)
                .hasSize(locks);

        world.timeline.runUntil(search.outcome()::isDone, Duration.ofHours(1));

        assertThat(search.outcome()).isCompletedWithValueMatching(Outcome::definitive);
        assertThat(search.outcome().join().witnesses()).hasSameSizeAs(first.witnesses());
    }
}
