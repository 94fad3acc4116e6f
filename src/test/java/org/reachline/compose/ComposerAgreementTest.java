package org.reachline.compose;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Rules;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.TimeScale;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;
import org.reachline.testing.ScaledModels;
import org.reachline.tools.generate.family.Family;
import org.reachline.tools.generate.line.LineText;

/** Set {@code -Dreachline.seeds=10000} for a long run. */
class ComposerAgreementTest {
    private static final int SEEDS = Integer.getInteger("reachline.seeds", 250);

    private final MemoryPool memory = new MemoryPool(1 << 30);
    private final Compositions compositions = new Compositions(memory);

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

    @Test
    void answersRandomNetsOfProcessesLikePlainExploration() {
        long large = LongStream.range(0, SEEDS)
                .parallel()
                .filter(seed -> {
                    Task task = Task.of(Models.parse(ProcessNets.random(new SplittableRandom(seed))));
                    Optional<Outcome> explored = PlainExplorer.tryExplore(task, 2_000);
                    explored.ifPresent(_ -> assertAgrees(task, "seed " + seed));
                    return explored.filter(outcome ->
                                    outcome.shares().getFirst().states().intValue() > 10)
                            .isPresent();
                })
                .count();
        assertThat(large).isGreaterThan(SEEDS / 4);
    }

    /** Random tasks are too small for phases to mix over many passes. */
    @ParameterizedTest
    @EnumSource
    void answersSmallPlantsLikePlainExploration(Family family) {
        assertAgrees(Task.of(Models.parse(LineText.alone(family.design("Line", 5e3, 2)))), family.label());
    }

    /** Only two starters at once could trigger {@code j}, and only through it could {@code b} force {@code x}. */
    @ParameterizedTest
    @CsvSource({"single, 1, 2", "concurrent, 2, 6"})
    void inventsNoEventBehindAConjunction(String firing, long states, long edges) {
        Task task = Task.of(Models.parse("""
                module A {
                  input event e  output event o = j  place p = 2, q = 1, r
                  transition a : p -> p  transition b : p -> p
                  transition j : -> on a and b  transition x : q -> r on e
                }
                module B { input event e  output event o = t  transition t : -> on e }
                configuration C { instance a : A  instance b : B  connect a.o -> b.e  connect b.o -> a.e }
                """ + "firing " + firing));
        assertThat(compositions.of(task).values()).allSatisfy(outcome -> {
            assertThat(outcome.shares().getFirst().states()).isEqualTo(states);
            assertThat(outcome.shares().getFirst().edges()).isEqualTo(edges);
        });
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

    @ParameterizedTest
    @ValueSource(strings = {"", "keep all", "keep worker"})
    void answersALineWhoseRecipesAreConstantFlags(String keep) {
        String text = """
                module Flag(value) { output condition set = p  place p = value }
                module Worker {
                  input condition needed  place idle = 1, busy, done, spare = 2
                  transition begin : idle -> busy when needed and spare >= 2
                  transition skip : idle[1, 2] -> done when not needed
                  transition never : busy[7, 9] -> idle when spare < 2
                  transition end : busy[2, 3] -> done  transition again : done -> idle
                }
                configuration On { instance flag : Flag(1)  instance worker : Worker  connect flag.set -> worker.needed }
                configuration Off extends On { instance flag : Flag(0) }
                initial On  switch off : On -> Off KEEP  switch on_again : Off -> On KEEP
                """;
        assertAgrees(Task.of(Models.parse(text.replace("KEEP", keep))), keep);
    }

    private void assertAgrees(Task task, String description) {
        Outcome expected = PlainExplorer.explore(task);
        compositions
                .of(task)
                .forEach((way, actual) -> Outcomes.assertAgree(task, expected, actual, description + ", " + way));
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
