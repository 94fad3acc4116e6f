package org.reachline.explore.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.shard.Shards;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.Tally;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomModels;

/** Models whose sets gain few states at a time. Each would take minutes, or more memory than it gets, as plain sets. */
class ThinSetsTest {
    private static final String OVENS = """
            module Oven(delay) { place cold = 1, heating
              transition start : cold[delay, inf] -> heating
              transition finish : heating[86400000, inf] -> heating }
            configuration Main { instance a : Oven(1) instance b : Oven(2) instance other : Other }
            """;

    private static final String ALARM = """
                module Cell { place run = 1, aging = 1, alarm, acked, none
                  transition trip : run[0, 300000] -> alarm
                  anytime transition ack : alarm[0, 0] -> acked
                  transition restart : acked + aging -> run + aging
                  transition never : none + aging[400000, inf] -> }
                configuration Main { instance m : Cell }""";

    private record Answer(long states, long edges, List<Goal.Kind> goals) {}

    @ParameterizedTest
    @CsvSource({"100003 100019, 200023, 200024", "200006 300057, 500064, 500065", "101 103 107, 32543, 32856"})
    void timersWithNoCommonFactorRunThroughAllTheirPhases(String periods, long states, long edges) {
        String instances = List.of(periods.split(" ")).stream()
                .map(period -> "instance i%1$s : T(%1$s)\n".formatted(period))
                .collect(Collectors.joining());
        assertThat(answer("module T(n) { place p = 1 transition t : p[n, inf] -> p } configuration C { %s }"
                        .formatted(instances)))
                .isEqualTo(new Answer(states, edges, List.of()));
    }

    @Test
    void aWatchdogRunsOutInADeadlock() {
        assertThat(answer("""
                module M { place p = 1, run = 1, due
                  transition t : p[10, inf] -> p when run
                  transition s : run[2000000, inf] -> due }
                configuration C { instance m : M }""")).isEqualTo(new Answer(200_003, 200_002, List.of(Goal.Kind.DEADLOCK)));
    }

    @Test
    void idleTimeIsSkippedBesideAFaultThatWasMissed() {
        assertThat(answer(OVENS + "module Other { place ok = 1, broken anytime transition fail : ok[0, 0] -> broken }"))
                .isEqualTo(new Answer(8, 9, List.of()));
    }

    @Test
    void idleTimeIsSkippedOnceAKeptClockHasStopped() {
        assertThat(answer(OVENS + """
                        module Other { place ok = 1, none transition never : ok[1, inf] + none -> ok }
                        switch again : Main -> Main keep other""")).isEqualTo(new Answer(5, 11, List.of()));
    }

    @Test
    void idleTimeIsSkippedOnceOneOfTwoArcsHasMissedItsWindow() {
        assertThat(answer(OVENS + """
                        module Other { place x = 1, y, w = 1
                          transition late : w[1, inf] -> y
                          transition both : x[0, 0] + y[1, inf] -> }""")).isEqualTo(new Answer(6, 7, List.of()));
    }

    /** The fault may strike at each unit of a day, and always leads to the same state. */
    @Test
    void aFaultThatEndsTwoLongTimersCostsNoMemoryForItsMoments() {
        assertThat(answer("""
                module M { place a = 1, w = 1, b, idle
                  transition late : w[1, inf] -> b
                  transition ta : a[86400000, inf] -> a
                  transition tb : b[86400000, inf] -> b
                  anytime transition abort : a + b -> idle
                  transition again : idle[1, inf] -> a + w }
                configuration C { instance m : M }""")).isEqualTo(new Answer(4, 86_400_001 + 3 + 2, List.of()));
    }

    @Test
    void longTimersThatAreChosenAgainAndAgainScatterTheirStates() {
        assertThat(answer("""
                module T(n, m) { input condition open place idle = 1, p, q
                  transition a : idle -> p when open  transition b : idle -> q when open
                  transition t : p[n, inf] -> idle  transition u : q[m, inf] -> idle }
                module Shift { output condition runs = run place run = 1 transition end : run[2000000, inf] -> }
                configuration C { instance shift : Shift
                  instance a : T(100003, 130027) instance b : T(70019, 91121) instance c : T(150021, 171233)
                  connect shift.runs -> a.open, b.open, c.open }""")).isEqualTo(new Answer(1_138_397, 1_493_006, List.of(Goal.Kind.DEADLOCK)));
    }

    @Test
    void anAlarmThatMustBeAcknowledgedAtOnceIsNoStandstill() {
        assertThat(answer(ALARM)).isEqualTo(new Answer(600_003, 900_003, List.of()));
    }

    /** The line moves again unless the alarm comes at the very start, and then only the operator's lamp can. */
    @Test
    void oneStandstillIsFoundAmongManyStatesThatCanMove() {
        String text = ALARM.replace("ack : alarm[0, 0] -> acked", "ack : alarm[0, 0] + aging[1, inf] -> acked + aging")
                .replace("transition never", "anytime transition lamp : alarm[5, 5] -> transition never");
        assertThat(answer(text).goals()).contains(Goal.Kind.STANDSTILL);
    }

    @Test
    void aThousandTimersRunOutOneAfterAnother() {
        assertThat(answer("module T(a) { place p = 1, q transition t : p[a, inf] -> q }" + numbered(1000)))
                .isEqualTo(new Answer(1001, 1000, List.of(Goal.Kind.DEADLOCK)));
    }

    @Test
    void hundredsOfTimersRunOutOfPhase() {
        assertThat(answer("""
                        module T(a) { place s = 1, p transition g : s[a, inf] -> p transition t : p[301, inf] -> p }
                        """ + numbered(300))).isEqualTo(new Answer(600, 600, List.of()));
    }

    @Test
    void theWholeLanguageIsCountedRightBesideManyClocks() {
        String idle = IntStream.range(0, 60)
                .mapToObj(index -> "place p%1$d = 1 transition t%1$d : none + p%1$d[%2$d, inf] ->\n"
                        .formatted(index, 1 + index % 2))
                .collect(Collectors.joining("", "module Idle { place none\n", "}\n"));
        for (int seed = 0; seed < 150; seed++) {
            String text = DenseModels.sampleOfWholeLanguage(seed)
                    .text()
                    .replaceAll("configuration \\w+ \\{", "$0 instance idle : Idle\n");
            Task task = taskOf(idle + text);
            PlainExplorer.tryExplore(task, RandomModels.STATE_LIMIT)
                    .ifPresent(expected -> assertAgree(answer(task), expected, text));
        }
    }

    private static void assertAgree(Answer answer, Outcome expected, String text) {
        assertThat(answer.states())
                .as(text)
                .isEqualTo(expected.shares().stream()
                        .mapToLong(share -> share.states().longValue())
                        .sum());
        assertThat(answer.edges())
                .as(text)
                .isEqualTo(expected.shares().stream()
                        .mapToLong(share -> share.edges().longValue())
                        .sum());
        assertThat(Set.copyOf(answer.goals()))
                .as(text)
                .isEqualTo(expected.witnesses().stream()
                        .map(witness -> witness.goal().kind())
                        .collect(Collectors.toSet()));
    }

    private static String numbered(int instances) {
        return IntStream.rangeClosed(1, instances)
                .mapToObj(index -> "instance i%1$d : T(%1$d)\n".formatted(index))
                .collect(Collectors.joining("", " configuration C { ", "}"));
    }

    private static Task taskOf(String text) {
        Task whole = Task.of(Models.parse(text));
        return new Task(whole.model(), whole.entries(), true);
    }

    private static Answer answer(String text) {
        return answer(taskOf(text));
    }

    private static Answer answer(Task task) {
        return answer(new ClockSetSpace(task), new byte[MarkingCodec.WIDEST]);
    }

    /** Searches on one core, and starts again if a trial says so, as a coordinator does. */
    private static Answer answer(ClockSetSpace space, byte[] encoding) {
        MemoryPool memory = new MemoryPool(96 << 20);
        Optional<EncodingTrial> trial = space.trial(encoding, memory);
        try (Shards shards = space.newShards(encoding, memory, 1)) {
            shards.assign(ShardMap.even(new byte[0], 1), 0);
            shards.addEntries();
            for (long work = 0; trial.isEmpty() || !trial.get().wins(1, 1); work += shards.takeWork()) {
                if (!shards.expand()) {
                    return count(shards);
                }
                while (trial.isPresent()
                        && trial.get()
                                .advance(work, LongStream.of(shards.states()).sum(), 1)) {}
            }
        } finally {
            trial.ifPresent(EncodingTrial::close);
        }
        return answer(space, trial.get().encoding());
    }

    private static Answer count(Shards shards) {
        Optional<List<Tally>> tallies;
        do {
            tallies = shards.countSome();
        } while (tallies.isEmpty());
        Tally all = tallies.get().stream().reduce(Tally::plus).orElseThrow();
        assertThat(LongStream.of(shards.states()).sum()).isEqualTo(all.weight());
        return new Answer(
                all.states().longValueExact(),
                all.edges().longValueExact(),
                shards.takeSightings().stream()
                        .map(Sighting::goal)
                        .map(Goal::kind)
                        .toList());
    }
}
