package org.reachline.explore.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.shard.Sighting;
import org.reachline.model.Model;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Witness;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.Replay;
import org.reachline.testing.Models;

class WitnessSearchTest {
    private static final String DRIFTING_LINE =
            """
            module Station(low, high, limit) {
              input condition part, blocked, held
              output event take = load
              output event put = unload
              place idle = 1, working, finished, stuck, alarm, watched
              transition load : idle -> working + watched when part and not held
              transition finish : working[low, high] + watched -> finished
              transition jam : working[low, high] -> stuck
              transition trip : stuck + watched[limit, inf] -> alarm
              transition acknowledge : alarm[6, inf] -> idle
              transition unload : finished -> idle when not blocked
            }
            module Feeder {
              input condition full
              output event put = feed
              place fetching = 1, ready
              transition arrive : fetching[8, 10] -> ready
              transition feed : ready -> fetching when not full
            }
            module Buffer {
              input event put, take
              output condition part = parts
              output condition full = parts >= 2
              place parts
              transition enter : -> parts when parts < 2 on put
              transition leave : parts -> on take
            }
            module OnDelay {
              input condition signal
              output condition on_long = elapsed
              place low = 1, counting, elapsed
              transition rise : low -> counting when signal
              transition drop : counting -> low when not signal
              transition elapse : counting[4, inf] -> elapsed when signal
              transition fall : elapsed -> low when not signal
            }
            configuration Line {
              instance feeder : Feeder  instance queue : OnDelay
              instance s0 : Station(8, 10, 12)  instance s1 : Station(13, 15, 18)
              instance s2 : Station(8, 10, 14)  instance s3 : Station(11, 12, 14)
            """ + repeated(4, "instance bN : Buffer  connect bN.part -> sN.part  connect sN.take -> bN.take") + """
              connect b0.full -> feeder.full  connect feeder.put -> b0.put
              connect s0.put -> b1.put  connect s1.put -> b2.put  connect s2.put -> b3.put
              connect b2.full -> s0.blocked  connect b2.full -> s1.blocked  connect b2.full -> s2.blocked
              connect b3.full -> queue.signal  connect queue.on_long -> s0.held
              invariant not_all_full : b0.parts + b1.parts + b2.parts + b3.parts < 8
            }""";

    @Test
    void aDeadlockAmongManyRivalsNeedsLittleMemory() {
        Task task = net(repeated(200, "place waitN = 1, doneN  transition goN : waitN -> doneN"), "");
        assertThat(find(task, Goal.Kind.DEADLOCK, name -> name.contains("done")).moves())
                .hasSize(200);
    }

    /** Each step of the detour leads further from the goal than any of a million markings that lead nowhere. */
    @Test
    void aDetourIsFoundBesideAPlateau() {
        String idlers = repeated(
                20, "place restN = 1, awayN  transition outN : restN -> awayN  transition backN : awayN -> restN");
        String steps = IntStream.range(0, 30)
                .mapToObj(index -> "place p%1$d transition t%1$d : p%1$d -> p%2$d".formatted(index, index + 1))
                .collect(Collectors.joining("\n"));
        Task task = net(idlers + steps + """
                 place start = 1, p30, load, goal
                transition begin : start -> p0 + 30 * load
                transition end : p30 + 30 * load -> goal""", "invariant never : n.goal == 0");
        Witness witness = find(task, Goal.Kind.INVARIANT, name -> name.contains("rest") || name.contains("goal"));
        assertThat(witness.moves()).hasSizeBetween(32, 64);
    }

    /** The goal looks like the start, and millions of markings lie nearer to both than the one that leads to it. */
    @Test
    void aGoalBehindAThresholdOfThreeCountersIsFound() {
        Task task = net(repeated(3, """
                        place aN = 250, bN  transition tN : aN -> bN when ok  transition uN : bN -> aN when ok""") + """
                        place ok = 1, fault, none
                        transition decoy : none + 9 * b0 -> none
                        transition boom : ok + 175 * b0 + 200 * b1 + 225 * b2 -> fault + 175 * a0 + 200 * a1 + 225 * a2
                          when b0 < 176 and b1 < 201 and b2 < 226""", "invariant safe : not n.fault");
        assertThat(find(task, Goal.Kind.INVARIANT, name -> name.contains("fault"))
                        .moves())
                .hasSizeBetween(601, 1000);
    }

    /** The buffers are all full only after the stations have drifted against each other for dozens of cycles. */
    @Test
    void aGoalBehindALongDriftOfClocksNeedsFewVisits() {
        Model model = Models.parse(DRIFTING_LINE);
        int[] marking = model.configurations().getFirst().places().stream()
                .mapToInt(place -> place.name().endsWith("parts") ? 2 : place.tokens())
                .toArray();
        List<Sighting> sightings = List.of(new Sighting(new Goal(Goal.Kind.INVARIANT, 0, 0), marking));
        try (WitnessSearch search =
                new WitnessSearch(Task.of(model), sightings, new MemoryPool(256 << 20), Witness.MAX_MOVES)) {
            while (!search.finished() && search.visits() < 400_000) {
                search.advance();
            }
            assertThat(search.found()).hasSize(1);
            Interpreter interpreter = new Interpreter(model);
            Replay replay = interpreter.replay(
                    interpreter.initial(), search.found().getFirst().moves());
            assertThat(replay.complete()).isTrue();
            assertThat(interpreter.violated(replay.end())).containsExactly(0);
        }
    }

    @Test
    void aGoalThatJoinsLateIsFoundAmongTheVisitsSoFar() {
        Task task = net("place left = 2000  transition count : left ->", "invariant enough : n.left > 1900");
        Sighting deadlock = new Sighting(new Goal(Goal.Kind.DEADLOCK, 0, 0), new int[] {0});
        Sighting passed = new Sighting(new Goal(Goal.Kind.INVARIANT, 0, 0), new int[] {0});
        try (WitnessSearch search =
                new WitnessSearch(task, List.of(deadlock), new MemoryPool(64 << 20), Witness.MAX_MOVES)) {
            while (search.visits() < 1000) {
                search.advance();
            }

            assertThat(search.join(List.of(passed))).isTrue();
            while (!search.finished()) {
                search.advance();
            }

            assertThat(search.found()).map(witness -> witness.moves().size()).containsExactly(100, 2000);
            assertThat(search.visits()).isEqualTo(2001);
        }
    }

    @Test
    void aLongPathThroughOneMarkingIsFound() {
        Task task = net("""
                place p = 1, run = 1, due
                transition t : p[10, inf] -> p when run
                transition s : run[1000000, inf] -> due""", "");
        assertThat(find(task, Goal.Kind.DEADLOCK, name -> !name.contains("run")).moves())
                .hasSize(100_000);
    }

    /** Each visit brings a few states that are new and a few that are not. */
    @Test
    void aPathThroughOverlappingSetsIsAsShortAsCanBe() {
        Task task = net("""
                place p = 1, run = 1, due
                transition t : p[7, 9] -> p when run
                transition s : run[9000, inf] -> due""", "");
        assertThat(find(task, Goal.Kind.DEADLOCK, name -> !name.contains("run")).moves())
                .hasSize(1000);
    }

    @Test
    void aLongPathIsBuiltInAsManySlicesAsItsSearchTook() {
        Task task = net("place left = 20000  transition t : left ->", "");
        List<Sighting> sightings = List.of(new Sighting(new Goal(Goal.Kind.DEADLOCK, 0, 0), new int[1]));
        try (WitnessSearch search = new WitnessSearch(task, sightings, new MemoryPool(64 << 20), Witness.MAX_MOVES)) {
            int searching = 0;
            int building = 0;
            while (!search.finished()) {
                search.advance();
                searching += search.visits() <= 20_000 ? 1 : 0;
                building += search.visits() > 20_000 ? 1 : 0;
            }
            assertThat(building).isGreaterThanOrEqualTo(searching).isGreaterThan(10);
            assertThat(search.found().getFirst().moves()).hasSize(20_000);
        }
    }

    private static Witness find(Task task, Goal.Kind kind, Predicate<String> marked) {
        int[] marking = task.model().configurations().getFirst().places().stream()
                .mapToInt(place -> marked.test(place.name()) ? 1 : 0)
                .toArray();
        List<Sighting> sightings = List.of(new Sighting(new Goal(kind, 0, 0), marking));
        try (WitnessSearch search = new WitnessSearch(task, sightings, new MemoryPool(64 << 20), Witness.MAX_MOVES)) {
            while (!search.finished()) {
                search.advance();
            }
            return search.found().getFirst();
        }
    }

    private static String repeated(int count, String text) {
        return IntStream.range(0, count)
                .mapToObj(index -> text.replace("N", Integer.toString(index)) + "\n")
                .collect(Collectors.joining());
    }

    private static Task net(String body, String invariants) {
        return Task.of(Models.parse("module M { " + body + " } configuration C { instance n : M " + invariants + " }"));
    }
}
