package org.reachline;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;
import org.reachline.testing.Outcomes;
import org.reachline.testing.PlainExplorer;

/**
 * Compares exploration with the interpreter on plants that have long bounds, two timed arcs on one transition, and timed
 * arcs on forced transitions.
 */
class TimedPlantsTest {
    private static final int SEEDS = 3;

    /** Its bounds lie on both sides of the largest value that fits into a reference to a set. */
    private static final String OVEN = """
            module Oven {
              output event begun = load
              output event done = unload
              place empty = 1, baking, warm = 1, resting
              transition load : empty[1, 2] -> baking
              transition unload : baking[32765, 32769] + warm[32768, 70000] -> resting
              transition rest : resting[40000, inf] -> empty + warm
            }
            module Recorder {
              input event begun, done
              place idle = 1, counting, early
              transition begin : idle -> counting on begun
              transition hasty : counting[0, 32766] -> early on done
              transition timely : counting[32767, inf] -> idle on done
              transition forget : early[33000, 33001] -> idle
            }
            configuration Line {
              instance oven : Oven
              instance recorder : Recorder
              connect oven.begun -> recorder.begun
              connect oven.done -> recorder.done
              invariant never_early : not recorder.early
            }
            """;

    @ParameterizedTest
    @CsvSource({"single, windows", "single, earliest", "concurrent, windows", "concurrent, earliest"})
    void explorationAnswersLikeTheInterpreter(String firing, String timing, @TempDir Path folder) {
        List<String> plants = new ArrayList<>(List.of(OVEN));
        for (int seed = 0; seed < SEEDS; seed++) {
            plants.add(press(new SplittableRandom(seed)));
        }
        try (LocalExplorer explorer = new LocalExplorer(folder, new MemoryPool(1 << 30), new TaskSpaces())) {
            for (String plant : plants) {
                Task task = Task.of(Models.parse(plant + "firing " + firing + "\ntiming " + timing + "\n"));
                CanonicalTask canonical = CanonicalTask.of(task);
                Outcome expected = PlainExplorer.explore(task);
                for (CheckOptions.Method method : List.of(CheckOptions.Method.DIAGRAMS, CheckOptions.Method.ZONES)) {
                    CheckOptions options = new CheckOptions(false, method, 0, Long.MAX_VALUE, false, 5_000);
                    Outcome outcome = explorer.start(canonical.bytes(), options, 1)
                            .outcome()
                            .join();

                    Outcomes.assertAgree(task, expected, canonical.restore(outcome), method.name());
                }
            }
        }
    }

    /** Any clock may be reset at any moment. So the states are all values with some 0, and each of all values is a moment with an edge for each clock. */
    @ParameterizedTest
    @CsvSource({"1000, 1", "1000000, 3", "2147483646, 1"})
    void longTimersAreCountedExactlyPastEveryLimitOfStates(int window, int threads, @TempDir Path folder) {
        Task task = Task.of(Models.parse("""
     module Lamp { place lit = 1  transition blink : lit[0, %d] -> lit }
     configuration Line { instance a : Lamp  instance b : Lamp  instance c : Lamp  instance d : Lamp  instance e : Lamp }
     """.formatted(window)));
        try (LocalExplorer explorer = new LocalExplorer(folder, new MemoryPool(1 << 30), new TaskSpaces())) {
            Share share = explorer.start(CanonicalTask.of(task).bytes(), CheckOptions.DEFAULT, threads)
                    .outcome()
                    .join()
                    .shares()
                    .getFirst();

            BigInteger moments = BigInteger.valueOf(window + 1L).pow(5);
            assertThat(share.states())
                    .isEqualTo(moments.subtract(BigInteger.valueOf(window).pow(5)));
            assertThat(share.edges()).isEqualTo(moments.multiply(BigInteger.valueOf(5)));
        }
    }

    /** Waits are longer than the block that is counted at once, and the brake cools in about a pause. */
    private static String press(SplittableRandom random) {
        int pause = random.nextInt(60, 100);
        int reach = random.nextInt(2, 5);
        int stroke = random.nextInt(50, 110);
        int cool = pause + random.nextInt(-2, 4);
        return """
            module Operator(lo, hi, soon, late) {
              output event left = first
              output event right = second
              place placing = 1, reaching
              transition first : placing[lo, hi] -> reaching
              transition second : reaching[soon, late] -> placing
            }
            module TwoHand(within, beyond) {
              input event left, right
              output event go = together
              place idle = 1, one
              transition begin : idle -> one on left
              transition together : one[0, within] -> idle on right
              transition late : one[beyond, inf] -> idle on right
            }
            module Press(lo, hi, cool, coldest) {
              input event go
              place open = 1, stroking, brake = 1, serviced
              transition stroke : open + brake[cool, inf] -> stroking on go
              transition top : stroking[lo, hi] -> open + brake
              transition service : open[1, inf] + brake[cool, coldest] -> serviced
              transition restart : serviced[2, 3] -> open + brake
            }
            configuration Line {
              instance operator : Operator(%d, %d, %d, %d)
              instance hands : TwoHand(%d, %d)
              instance press : Press(%d, %d, %d, %d)
              connect operator.left -> hands.left
              connect operator.right -> hands.right
              connect hands.go -> press.go
              invariant hands_off : not (press.stroking and operator.reaching)
            }
            """.formatted(pause, pause + 2, reach, reach + 2, reach, reach + 1, stroke, stroke + 1, cool, cool + 3);
    }
}
