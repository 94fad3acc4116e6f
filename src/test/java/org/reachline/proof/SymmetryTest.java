package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.proof.cover.CoverQuery.MANY_ZONES;
import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverQuery;
import org.reachline.proof.cover.CoverSearch;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.PathFormula;
import org.reachline.proof.cover.PathFormula.All;
import org.reachline.proof.cover.PathFormula.CanReach;
import org.reachline.proof.cover.PathFormula.Fact;
import org.reachline.proof.cover.PathFormula.Negation;
import org.reachline.proof.cover.PathQuery;
import org.reachline.proof.cover.WaitQuery;
import org.reachline.proof.cover.WaitSides;
import org.reachline.proof.line.Boundaries;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.Models;

/**
 * Asks the same of a cover with and without its symmetry. The covers have every station exactly and many zones, so the answers are equal. Only
 * a game may be won more often with symmetry, on about one line in a hundred, since sorting also tells which of two cells began first.
 */
class SymmetryTest {
    /** A search with this budget looks for no swaps. */
    private static final long SMALL_BUDGET = 999_999;

    private static final int SEEDS = 40;

    private int reducedCovers;

    /** A cover of a whole line, with a fact for each place. */
    private record Watched(CoverBuilder builder, List<Integer> facts) {}

    @Test
    void fromEachPlaceTheSamePlacesCanSurelyBeReached() {
        forEachLine(line -> {
            List<PathQuery.Asked> asked = new ArrayList<>();
            for (int goal : line.facts) {
                PathFormula reach = new CanReach(PathFormula.TRUE, new Fact(goal, goal), List.of(), NONE);
                for (int from : line.facts) {
                    asked.add(new PathQuery.Asked(
                            new Negation(new All(List.of(new Fact(from, from), new Negation(reach)))), goal % 2 == 0));
                }
            }
            return List.of(new PathQuery(asked, MANY_ZONES));
        });
    }

    @Test
    void waitsHaveTheSameBounds() {
        forEachLine(line -> {
            int never = line.builder.fact(_ -> LineCondition.constant(false), true);
            int all = line.builder.mark(_ -> true);
            List<CoverQuery<?>> queries = new ArrayList<>();
            for (int begins : line.facts) {
                int answers = line.facts.get((begins * 7 + 3) % line.facts.size());
                WaitSides sides = new WaitSides(begins, NONE, answers, answers, NONE, never, all);
                queries.add(new WaitQuery(sides, false, 40, MANY_ZONES, MANY_ZONES));
                queries.add(new WaitQuery(sides, true, 0, MANY_ZONES, MANY_ZONES));
            }
            return queries;
        });
    }

    @Test
    void aGameThatIsWonOnlyWithSymmetryIsWonRightly() {
        String text = RandomParallelLines.text(80) + "property claim : EF c1.m.stuck";
        assertThat(new ProofComparison().outcomeOf("claim", text)).isEqualTo(ProofComparison.Outcome.PROVED);
    }

    @Test
    void aClaimOnEachOfManyEqualCellsHasOneRenaming() {
        assertThat(LadderRuns.proofOf(LadderRuns.climb("""
                module Cell { input event put  output condition free = idle  place idle = 1, busy
                  transition start : idle -> busy on put  transition finish : busy[30, 50] -> idle }
                module Robot { input condition free[1..10]  output event put[k in 1..10] = give[k]  place home = 1, away
                  transition give[k in 1..10] : home -> away when free[k]  transition back : away[2, 3] -> home }
                configuration Line { instance robot : Robot  instance cell[1..10] : Cell
                  for k in 1..10 { connect cell[k].free -> robot.free[k]  connect robot.put[k] -> cell[k].put } }
                property claim : AG (all k in 1..10 : EF cell[k].busy)
                """), "claim")).isPresent();
    }

    private void forEachLine(Function<Watched, List<CoverQuery<?>>> queries) {
        for (int seed = 0; seed < SEEDS; seed++) {
            String text = RandomParallelLines.text(seed);
            Watched line = watch(new StationLine(ModelReader.read(Models.sources(text))));
            List<CoverQuery<?>> all = queries.apply(line);
            CoverNet net = line.builder.build().net();
            boolean reduced = false;
            for (CoverQuery<?> query : all) {
                reduced |= answersAlikeWithFewerMarkings(net, query, "seed %d\n%s".formatted(seed, text));
            }
            reducedCovers += reduced ? 1 : 0;
        }
        assertThat(reducedCovers).isGreaterThan(SEEDS / 3);
    }

    private static Watched watch(StationLine line) {
        BitSet stations = new BitSet();
        stations.set(0, line.stations().size());
        List<Integer> modes = IntStream.range(0, line.modes().size()).boxed().toList();
        CoverBuilder builder = new CoverBuilder(line, Boundaries.of(line), modes, stations, Map.of(), Lemmas.NONE);
        builder.timeDivergesIn(_ -> true);
        builder.have(CoverBuilder.Switches.WITH_EXITS);
        List<Integer> facts = IntStream.range(0, line.mode(0).linePlaces().length)
                .mapToObj(place -> builder.fact(_ -> line.condition(0, Logic.marked(place)), true))
                .toList();
        return new Watched(builder, facts);
    }

    private static boolean answersAlikeWithFewerMarkings(CoverNet net, CoverQuery<?> query, String title) {
        try (MemoryAccount memory = Resources.of(1, 1 << 28).memory().newAccount()) {
            CoverSearch plain = new CoverSearch(net, memory, SMALL_BUDGET);
            CoverSearch sorted = new CoverSearch(net, memory, 100 * SMALL_BUDGET);
            Object answer = query.answer(sorted);
            Object expected = query.answer(plain);
            if (expected instanceof WaitQuery.TimeBound bound && !bound.proved()) {
                assertThat(((WaitQuery.TimeBound) answer).proved()).as(title).isFalse();
                return false;
            }
            assertThat(answer).as(title).isEqualTo(expected);
            assertThat(plain.swaps()).isZero();
            return sorted.markings() < plain.markings();
        }
    }
}
