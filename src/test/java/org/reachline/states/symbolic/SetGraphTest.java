package org.reachline.states.symbolic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

/** Holds a {@link DisturbedSearch} to the interpreter, on models that reach the rare ways of packed markings. */
class SetGraphTest {
    private static final int STATE_LIMIT = 5_000;

    @Test
    void denseModelsSurviveCollectionsAndClearedTables() {
        seeds(5).forEach(seed -> {
            DenseModels.Sample sample = DenseModels.sampleOfWholeLanguage(seed);
            assertAgrees(sample.task(), sample.expected(), seed);
        });
    }

    @Test
    void largerModelsSurviveThemToo() {
        seeds(1).forEach(seed -> {
            Task task = RandomModels.task(seed);
            assertAgrees(task, PlainExplorer.explore(task), seed);
        });
    }

    @Test
    void countersThatOutgrowTheirWidthStartTheSearchAgain() {
        assertThat(seeds(1).map(seed -> check(counters(new SplittableRandom(seed)), seed))
                        .boxed())
                .as("the generosities that sufficed")
                .contains(0L, 1L, 2L);
    }

    @Test
    void stepsWithManyTimedFollowersAreWorkedOutForEachSet() {
        assertThat(seeds(1).filter(seed -> check(followers(new SplittableRandom(seed)), seed) >= 0))
                .hasSizeGreaterThanOrEqualTo((int) seeds(1).count() / 2);
    }

    @Test
    void concurrentStartsDependOnTheTokensThatTheyShare() {
        assertThat(seeds(1).filter(seed -> check(rivals(new SplittableRandom(seed)), seed) >= 0))
                .hasSizeGreaterThanOrEqualTo((int) seeds(1).count() / 2);
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 0", "3, 40, 1", "100, 300, 2", "1000, 100, 3", "715827882, 3, 1"})
    void aCounterIsAsWideAsItMustBe(int weight, int strokes, int generosity) {
        assertThat(check(tank(weight, strokes), weight)).isEqualTo(generosity);
    }

    @ParameterizedTest
    @CsvSource({"715827883, 3", "2147483647, 2", "3000000, 1000"})
    void aPlaceThatOverflowsAnIntHasNoVerdict(int weight, int strokes) {
        Task task = Task.of(Models.parse(tank(weight, strokes)));
        assertThatThrownBy(() -> DisturbedSearch.answer(task, weight))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("tank.level");
    }

    private static String tank(int weight, int strokes) {
        return """
                module Pump { output event stroke = go place left = %d transition go : left[1, 2] -> }
                module Tank { input event stroke place level transition fill : -> %d * level on stroke }
                configuration C { instance pump : Pump instance tank : Tank connect pump.stroke -> tank.stroke
                  invariant low : tank.level <= %2$d }""".formatted(strokes, weight);
    }

    /** Returns the generosity that sufficed, or -1 if the model is too large for the interpreter. */
    private static long check(String text, long seed) {
        Task task = Task.of(Models.parse(text));
        Optional<Outcome> expected = PlainExplorer.tryExplore(task, STATE_LIMIT);
        return expected.map(outcome -> assertAgrees(task, outcome, seed)).orElse(-1);
    }

    private static int assertAgrees(Task task, Outcome expected, long seed) {
        DisturbedSearch.Answer answer = DisturbedSearch.answer(task, seed);
        assertThat(answer.shares()).as("seed " + seed).isEqualTo(expected.shares());
        assertThat(answer.goals())
                .as("seed " + seed)
                .containsExactlyInAnyOrderElementsOf(expected.witnesses().stream()
                        .map(Witness::goal)
                        .filter(goal -> goal.kind() != Goal.Kind.STANDSTILL)
                        .toList());
        return answer.generosity();
    }

    /** Tanks that one pump fills, at rates that the model's own numbers do not bound, and that a switch keeps. */
    private static String counters(SplittableRandom random) {
        return """
                module Pump(strokes) { output event stroke = go output event rest = stop
                  place left = strokes, spent
                  transition go : left[1, 2] -> spent
                  transition stop : 2 * spent[0, 1] -> }
                module Tank(rate, mark, draw) { input event stroke, rest place level, drawn
                  transition fill : -> rate * level on stroke
                  transition tap : draw * level[%d, inf] -> drawn when level >= mark on rest }
                configuration A { instance pump : Pump(%d)
                  %s
                  invariant low : t0.level + t1.drawn < %d }
                configuration B extends A { instance pump : Pump(1) }
                initial A
                switch again : A -> B when t0.level > t1.level keep t0, t1
                firing %s
                """.formatted(
                        random.nextInt(3),
                        random.nextInt(1, 7),
                        lines(
                                random.nextInt(2, 9),
                                tank ->
                                        "instance t%1$d : Tank(%2$d, %3$d, %4$d) connect pump.stroke -> t%1$d.stroke connect pump.rest -> t%1$d.rest"
                                                .formatted(
                                                        tank,
                                                        1 + random.nextInt(1 << random.nextInt(8)),
                                                        random.nextInt(1 << random.nextInt(8)),
                                                        random.nextInt(1, 4))),
                        random.nextInt(1, 200),
                        firing(random));
    }

    /** One event that many timers take only within their windows, so that its guard falls into very many cases. */
    private static String followers(SplittableRandom random) {
        return """
                module Beat(lo, hi) { output event beat = strike place p = 1 transition strike : p[lo, hi] -> p }
                module Timer(lo, hi) { input event beat place on_time = 1, late
                  transition take : on_time[lo, hi] -> late on beat
                  transition back : late[1, inf] -> on_time on beat }
                configuration C { instance beat : Beat(%d, %d)
                  %s }
                firing %s
                """.formatted(
                        random.nextInt(2),
                        random.nextInt(2, 4),
                        lines(
                                random.nextInt(4, 7),
                                timer -> "instance t%1$d : Timer(%2$d, %3$d) connect beat.beat -> t%1$d.beat"
                                        .formatted(timer, random.nextInt(1, 3), random.nextInt(2, 5))),
                        firing(random));
    }

    /** Markings with one set and one shape, in which more or fewer transitions can share the tokens of a place. */
    private static String rivals(SplittableRandom random) {
        return """
                module M { place stock = %d, used, tick = 1
                  %s
                  transition refill : tick[%d, 3] + %d * used -> tick + %4$d * stock }
                configuration C { instance m : M }
                firing concurrent
                """.formatted(
                        random.nextInt(1, random.nextBoolean() ? 8 : 25),
                        lines(
                                random.nextInt(2, 5),
                                rival -> "transition t%d : %d * stock%s -> %2$d * used"
                                        .formatted(rival, random.nextInt(1, 4), random.nextBoolean() ? "" : "[1, 2]")),
                        random.nextInt(3),
                        random.nextInt(1, 4));
    }

    private static String firing(SplittableRandom random) {
        return random.nextBoolean() ? "single" : "concurrent";
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n"));
    }

    private static LongStream seeds(int multiple) {
        long first = Long.getLong("reachline.seed", 0);
        return LongStream.range(first, first + multiple * Long.getLong("reachline.seeds", 150));
    }
}
