package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.FakeExploration;
import org.reachline.check.RunRole;
import org.reachline.compose.Budget;
import org.reachline.compose.Composer;
import org.reachline.compose.Composition;
import org.reachline.compose.CountSharing;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Property;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.RandomModels;

/** Several compositions of one task, each in a planner of its own as on separate machines. */
final class SharedCountTest {
    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final MemoryStore store = new MemoryStore();
    private final Task task = line(5);
    private final byte[] bytes = CanonicalTask.of(task).bytes();

    @Test
    void theCountIsStoredBeforeAnyClaimIsJudged() {
        assertThat(composeUntilJudging().known()).isEmpty();

        assertThat(sharedIn(idleRun(2)).isLoaded()).isTrue();
    }

    @Test
    void aFurtherCompositionLoadsTheCountAndDoesNotCallItReused() {
        composeUntilJudging();
        SharedCount further = sharedIn(idleRun(2));

        Composition loaded = new Composer(store, memory).compose(CanonicalTask.decode(bytes), _ -> {}, further);

        assertThat(further.way()).isEqualTo(CountSharing.Way.USUAL);
        assertThat(loaded.graph().restored()).containsExactly(0);
        assertThat(further.reusedAmong(loaded.graph().restored())).isEmpty();
        PlainVerdicts.assertRight(CanonicalTask.decode(bytes), loaded.outcome().verdicts());
    }

    @Test
    void aCompositionThatStillCountsEndsOnceAnotherHasStoredTheCount() {
        PlannedRun run = idleRun(2);
        SharedCount late = sharedIn(run);
        run.takeVerdicts(List.of());
        assertThat(late.way()).isNotEqualTo(CountSharing.Way.USUAL);
        composeUntilJudging();

        late.pollWhileCounting();

        assertThatThrownBy(late::pollWhileCounting).isInstanceOf(SharedCount.Overtaken.class);
        assertThat(late.again(true).isLoaded()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5, 8})
    void aFurtherCompositionThatFindsNoCountAnswersLikeTheInterpreter(int lane) {
        try (Planner planner = new Planner(store, memory)) {
            Outcome outcome = Plans.composing(planner, bytes, new RunRole(lane, false, false))
                    .answer()
                    .join()
                    .outcome();

            Outcomes.assertRight(CanonicalTask.decode(bytes), outcome);
            PlainVerdicts.assertRight(CanonicalTask.decode(bytes), outcome.verdicts());
        }
    }

    @Test
    void everyWayCountsRandomModelsLikeTheInterpreter() {
        Composer composer = new Composer(Store.NONE, memory);
        LongStream.range(0, 60).parallel().forEach(seed -> {
            Task random = Task.of(RandomModels.draft(seed).model());
            CountSharing way = new CountSharing() {
                @Override
                public Way way() {
                    return Way.OTHERS.get((int) seed % Way.OTHERS.size());
                }
            };
            NoVerdictException.unlessOverBudget(() -> composer.compose(random, _ -> {}, way))
                    .ifPresent(composition -> Outcomes.assertRight(random, composition.outcome()));
        });
    }

    @Test
    void eachPropertyComesEarlyInOneFurtherCompositionAndOnceInEach() {
        List<Integer> properties =
                IntStream.range(0, 2 * RunRole.FURTHER_COMPOSITIONS).boxed().toList();
        List<List<Integer>> orders = IntStream.range(2, RunRole.LANES)
                .mapToObj(lane -> new RunRole(lane, false, false).inOrder(properties))
                .toList();

        assertThat(orders).allSatisfy(order -> assertThat(order).containsExactlyInAnyOrderElementsOf(properties));
        assertThat(orders.stream().flatMap(order -> order.stream().limit(2)))
                .containsExactlyInAnyOrderElementsOf(properties);
    }

    /** Stands for a first composition whose machine is lost at its first claim. */
    private SharedCount composeUntilJudging() {
        try (StoredResults results = new StoredResults(store)) {
            SharedCount first = new SharedCount(results, Runnable::run, bytes, idleRun(1), true, 0);
            Budget lost = new Budget() {
                @Override
                public void poll(long states) {}

                @Override
                public ClaimSharing sharing() {
                    return new ClaimSharing() {
                        @Override
                        public boolean isSettled(int claim) {
                            throw new CancellationException();
                        }
                    };
                }
            };
            assertThatThrownBy(() -> new Composer(store, memory).compose(CanonicalTask.decode(bytes), lost, first))
                    .isInstanceOf(CancellationException.class);
            return first;
        }
    }

    private SharedCount sharedIn(PlannedRun run) {
        return new SharedCount(new StoredResults(store), Runnable::run, bytes, run, true, Long.MAX_VALUE);
    }

    private PlannedRun idleRun(int lane) {
        return new PlannedRun(
                () -> task,
                CheckOptions.DEFAULT,
                new RunRole(lane, false, false),
                LocalExplorer.group(1),
                _ -> new FakeExploration(1));
    }

    private static Task line(int stations) {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module Station { input condition blocked  output condition full = busy  place idle = 1, busy
                  transition start : idle -> busy when not blocked  transition finish : busy[1, 3] -> idle }
                configuration Line { for k in 1..%1$d { instance s[k] : Station }
                  for k in 2..%1$d { connect s[k].full -> s[k - 1].blocked } }
                property quick : s[1].busy leads to s[1].idle within 2
                property returns : AG EF s[2].idle
                """.formatted(stations)));
        return Task.of(parsed.model()).withClaims(Lists.transform(parsed.properties(), Property::claim));
    }
}
