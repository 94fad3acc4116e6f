package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.canonical.CanonicalTask;
import org.reachline.compose.layout.Grain;
import org.reachline.model.Rules;
import org.reachline.space.Spaces;
import org.reachline.store.Store;
import org.reachline.task.MemoryPool;
import org.reachline.task.Outcome;
import org.reachline.task.Task;
import org.reachline.task.TimeScale;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;
import org.reachline.testing.ScaledModels;

/** Set {@code -Dreachline.seeds=10000} for a long run. */
class ComposerAgreementTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 250);

    /** Splits every composite, builds every space on demand, tidies all the time and seeks paths from both ends. */
    private static final Tuning AS_IF_LARGE = new Tuning(new Grain(0, 0), 0, 1, 0, 0);

    private static final Tuning WALKING = new Tuning(Tuning.DEFAULT.grain(), 0, Long.MAX_VALUE, 0, 5_000);

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final Composer composer = new Composer(Store.NONE, memory);
    private final Composer strained = new Composer(Store.NONE, memory, AS_IF_LARGE);

    @Test
    void answersRandomModularTasksLikePlainExploration() {
        LongStream.range(0, SEEDS).parallel().forEach(seed -> {
            Task task = RandomModels.task(seed);
            // In canonical order, kept places have other indexes on either side of a switch.
            assertAgrees(
                    seed % 2 == 0
                            ? task
                            : CanonicalTask.decode(CanonicalTask.of(task).bytes()),
                    "seed " + seed);
        });
        assertThat(memory.usedBytes()).isZero();
    }

    @Test
    void answersTasksWhoseTimersShareAFactor() {
        List<Rules.Timing> scaled = LongStream.range(0, SEEDS)
                .parallel()
                .boxed()
                .flatMap(seed -> {
                    List<Task> tasks = ScaledModels.tasks(seed);
                    tasks.forEach(task -> assertAgrees(task, "seed " + seed));
                    return tasks.stream()
                            .filter(task -> TimeScale.of(task.model()).unit() > 1);
                })
                .map(task -> task.model().rules().timing())
                .toList();
        assertThat(scaled).hasSizeGreaterThan(SEEDS / 25).contains(Rules.Timing.values());
    }

    @Test
    void answersRandomPlainNetsLikePlainExploration() {
        long bounded = LongStream.range(0, SEEDS)
                .parallel()
                .filter(seed -> {
                    Task task = Task.of(Models.parse(plainNet(new SplittableRandom(seed))));
                    boolean small = PlainExplorer.tryExplore(task, 1_000).isPresent();
                    if (small) {
                        assertAgrees(task, "seed " + seed);
                    }
                    return small;
                })
                .count();
        assertThat(bounded).isGreaterThan(SEEDS / 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "firing concurrent", "timing earliest"})
    void answersALineThatWearsOut(String rule) {
        assertAgrees(Task.of(Models.parse(Lines.wearing(2, 3, 2) + rule)), rule);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "configuration C {}",
                "configuration C {} switch again : C -> C",
                "module M { transition t : -> } configuration C { instance m : M invariant no : 1 > 2 }",
                "module M { place p = 1 transition t : p[2, 4] -> } configuration C { instance m : M }"
                        + " switch again : C -> C keep all"
            })
    void answersDegenerateModels(String text) {
        assertAgrees(Task.of(Models.parse(text)), text);
    }

    private void assertAgrees(Task task, String description) {
        Outcome expected = PlainExplorer.explore(task);
        Workshop workshop = new Workshop(new Spaces(Store.NONE), List.of(memory), WALKING);
        for (Outcome actual : List.of(
                composer.compose(task, _ -> {}).outcome(),
                strained.compose(task, _ -> {}).outcome(),
                new Attempt(workshop, _ -> {}).run(task, true, (_, _) -> {}))) {
            Outcomes.assertAgree(task, expected, actual, description);
        }
    }

    private static String plainNet(SplittableRandom random) {
        int places = random.nextInt(2, 9);
        StringBuilder text = new StringBuilder("module Net {\n");
        for (int place = 0; place < places; place++) {
            text.append("place p%d = %d\n".formatted(place, random.nextInt(4)));
        }
        for (int transition = random.nextInt(2, 10); transition > 0; transition--) {
            String test = random.nextInt(3) > 0
                    ? ""
                    : "when p%d %s %d"
                            .formatted(random.nextInt(places), random.nextBoolean() ? "<" : ">=", random.nextInt(1, 4));
            text.append("transition t%d : %s -> %s %s\n"
                    .formatted(transition, arcs(random, places, 1), arcs(random, places, 0), test));
        }
        return text + "invariant few : p0 + p1 <= 3 }\nconfiguration C { instance net : Net }";
    }

    private static String arcs(SplittableRandom random, int places, int least) {
        return random.ints(random.nextInt(least, 3), 0, places)
                .distinct()
                .mapToObj(place -> (random.nextInt(5) == 0 ? "2 * p" : "p") + place)
                .collect(Collectors.joining(" + "));
    }
}
