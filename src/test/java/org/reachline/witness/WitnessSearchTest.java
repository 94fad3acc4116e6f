package org.reachline.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.shard.Sighting;
import org.reachline.task.Goal;
import org.reachline.task.MemoryPool;
import org.reachline.task.Task;
import org.reachline.task.Witness;
import org.reachline.testing.Models;

class WitnessSearchTest {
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
