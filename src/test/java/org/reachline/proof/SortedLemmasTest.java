package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.proof.cover.CoverQuery;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.RegionQuery;
import org.reachline.proof.line.Boundaries;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.Station;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.Models;

/** A deep buffer's lemmas come from the whole line, in which one marking stands for all that differ by an exchange of equal cells. */
class SortedLemmasTest {
    /**
     * The first cell to claim it becomes the chief. All others dip and rise with the beat. The chief's place lies between their two, so
     * each beat sorts it from one end to the other. The lamp only keeps the cells from being grouped into stations.
     */
    private static final String CHIEF = """
            constant CELLS = %d
            module Store { input event put, claim  output condition vacant = free  place room = 8, stock, free = 1, taken
              transition add : 8 * room -> 8 * stock on put  transition take : free -> taken on claim }
            module Beat { output condition high = up  output event fell = fall  output event rose = rise  place up = 1, down
              transition fall : up[2, inf] -> down  transition rise : down -> up }
            module Cell { input condition vacant, high  input event fell, rose  output event claimed = claim  output event gave = give
              place %s
              transition claim : hi -> chief when vacant  transition dip : hi -> lo on fell  transition rise : lo -> hi on rose
              %s }
            module Bulb { place lit = 1 }
            module Lamp { instance one : Bulb  instance other : Bulb }
            configuration C { instance c[1..CELLS] : Cell  instance store : Store  instance beat : Beat  instance lamp : Lamp
              for k in 1..CELLS { connect store.vacant -> c[k].vacant  connect beat.high -> c[k].high  connect beat.fell -> c[k].fell
                connect beat.rose -> c[k].rose  connect c[k].gave -> store.put  connect c[k].claimed -> store.claim } }
            property empties : store.stock leads to not store.stock
            %s
            """;

    private static final String GIVES = "anytime transition give : chief[1, inf] -> chief";

    @Test
    void aTimerThatRestartsOnlyAtOneEndLetsALoopPassTheOther() {
        assertEachLemmaHolds(GIVES + "  transition again : chief[3, inf] -> chief when high", "");
    }

    @Test
    void aFairStepThatFiresOnlyAtOneEndLetsALoopPassTheOther() {
        assertEachLemmaHolds("""
                anytime transition poke : chief -> chief  fair poke
                place hand = 1  transition give : hand -> hand when not high on poke""", "");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fair c[1].give  rare c[2].give", "rare c[1].give  fair c[2].give"})
    void aCellWhoseStepIsFairIsNotExchangedWithOneWhoseStepIsRare(String lines) {
        assertEachLemmaHolds(GIVES, lines);
    }

    private static void assertEachLemmaHolds(String transitions, String lines) {
        LemmaComparison lemmas = new LemmaComparison(Effort.LARGE_LINE);
        for (int cells = 2; cells <= 3; cells++) {
            for (String places : List.of("hi = 1, chief, lo", "lo, chief, hi = 1")) {
                String text = CHIEF.formatted(cells, places, transitions, lines);
                lemmas.compare(parse(text), text);
            }
        }
        assertThat(lemmas.checked).isNotEmpty();
    }

    @Test
    void aRegionTellsApartTheCellsThatItsFactsName() {
        StationLine line = new StationLine(
                parse(CHIEF.formatted(2, "chief, hi = 1, lo", GIVES, "")).model());
        BitSet all = new BitSet();
        all.set(0, line.stations().size());
        CoverBuilder builder = new CoverBuilder(line, Boundaries.of(line), List.of(0), all, Map.of(), Lemmas.NONE);
        for (Station cell : line.stations().subList(0, 2)) {
            builder.fact(_ -> LineCondition.of(Logic.marked(cell.firstPlace()), _ -> cell.index()), false);
        }
        int never = builder.fact(_ -> LineCondition.constant(false), false);
        int signal = builder.signal(line.noTransitions()).orElseThrow();
        RegionQuery query = new RegionQuery(2, signal, never, null, List.of(), CoverQuery.NONE, true);

        RegionQuery.Regions regions = new CoverRuns(Resources.of(1, 1 << 28), 0)
                .solve(builder.build().net(), query, Effort.LINE.lineWork)
                .orElseThrow()
                .answer();

        assertThat(regions.modes().getFirst().unsure()).map(BitSet::toString).containsExactly("{0}", "{1}", "{}");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anEntryWithoutACellIsNotTakenForTheEntryWithoutTheOther(int absent) {
        String text = """
                module Cell { place idle = 1, busy, done  transition start : idle[1, inf] -> busy  transition end : busy[1, inf] -> done }
                module Clock { place up = 1, down  transition tick : up[2, inf] -> up }
                configuration All { instance clock : Clock  instance c1 : Cell  instance c2 : Cell }
                configuration Out1 extends All { remove c1 }
                configuration Out2 extends All { remove c2 }
                initial Out%1$d
                switch drop1 : All -> Out1 keep all  switch afresh1 : All -> Out1
                switch drop2 : All -> Out2 keep all  switch afresh2 : All -> Out2
                property claim : EF c%1$d.done
                property asked_with_it : EF c%2$d.done and EF clock.down
                """.formatted(absent, 3 - absent);

        assertThat(LadderRuns.proofOf(LadderRuns.climbWithoutRefuting(parse(text)), "claim"))
                .isEmpty();
    }

    @Test
    void onRandomLinesOfEqualCellsEachLemmaHoldsInEachStateOfItsRegion() {
        LemmaComparison lemmas = new LemmaComparison(Effort.LARGE_LINE);
        long first = Long.getLong("reachline.firstSeed", 0);
        for (long seed = first; seed < first + Integer.getInteger("reachline.seeds", 12); seed++) {
            String text = RandomSharedLines.text(seed);
            lemmas.compare(parse(text), "seed " + seed + "\n" + text);
        }

        assertThat(lemmas.checked.elementSet()).contains("all paths", "some path");
    }

    private static ParsedModel parse(String text) {
        return ModelReader.parse(Models.sources(text));
    }
}
