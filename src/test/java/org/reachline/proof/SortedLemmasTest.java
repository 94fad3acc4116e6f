package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.testing.Models;

/** A deep buffer's lemmas come from the whole line, in which one marking stands for all that differ by an exchange of equal cells. */
class SortedLemmasTest {
    /**
     * The first cell to claim it becomes the chief. All others dip and rise with the beat. The chief's place lies between their two, so
     * each beat sorts it from one end to the other. The lamp only keeps the cells from being grouped into stations.
     */
    private static final String CHIEF = """
            constant CELLS = %d
            module Store { input event put[1..CELLS], claim[1..CELLS]  output condition vacant = free  output condition armed = alarm
              place room = 8, stock, free = 1, held[1..CELLS], taken, calm = 1, alarm  %s }
            module Beat { output condition high = up  output event fell = fall  output event rose = rise  place up = 1, down
              transition fall : up[2, inf] -> down  transition rise : down -> up }
            module Cell { input condition vacant, high, mine, armed  input event fell, rose  output event claimed = claim
              output event gave = give  place %s
              transition claim : hi -> chief when vacant
              transition dip : hi -> lo on fell  transition rise : lo -> hi on rose  %s }
            module Bulb { place lit = 1 }
            module Lamp { instance one : Bulb  instance other : Bulb }
            configuration C { instance store : Store  instance beat : Beat  instance lamp : Lamp  instance c[1..CELLS] : Cell
              for k in 1..CELLS { connect store.vacant -> c[k].vacant  connect store.armed -> c[k].armed  connect beat.high -> c[k].high
                connect beat.fell -> c[k].fell  connect beat.rose -> c[k].rose  %s } }
            property empties : store.stock leads to not store.stock
            %s
            """;

    private static final String ONE_INPUT = """
            transition add : 8 * room -> 8 * stock on put[1]  transition take : free -> taken on claim[1]""";
    private static final String INTO_ONE = "connect c[k].gave -> store.put[1]  connect c[k].claimed -> store.claim[1]";
    private static final String INTO_OWN = "connect c[k].gave -> store.put[k]  connect c[k].claimed -> store.claim[1]";

    record Trap(String what, String store, String cell, String wires, String lines) {
        @Override
        public String toString() {
            return what;
        }
    }

    static Stream<Trap> traps() {
        String gives = "anytime transition give : chief[1, inf] -> chief";
        return Stream.of(
                new Trap(
                        "the chief's timer restarts only at one end",
                        ONE_INPUT,
                        gives + "  transition again : chief[3, inf] -> chief when high",
                        INTO_ONE,
                        ""),
                new Trap(
                        "the chief's fair step avoids the goal only at one end",
                        ONE_INPUT,
                        "anytime transition poke : chief -> chief  fair poke  place hand = 1"
                                + "  transition give : hand -> hand when not high on poke",
                        INTO_ONE,
                        ""),
                new Trap("only the first is fair", ONE_INPUT, gives, INTO_ONE, "fair c[1].give  rare c[2].give"),
                new Trap("only the second is fair", ONE_INPUT, gives, INTO_ONE, "rare c[1].give  fair c[2].give"),
                new Trap(
                        "each cell has its own goal",
                        "transition add[k in 1..CELLS] : 8 * room -> 8 * stock on put[k]  transition take : free -> taken on claim[1]",
                        gives + "  fair give",
                        INTO_OWN,
                        ""),
                new Trap(
                        "the buffer shows who is the chief",
                        """
                        transition add : 8 * room -> 8 * stock on put[1]  anytime transition arm : calm -> alarm when not free
                        for k in 1..CELLS { transition take[k] : free -> held[k] on claim[k]  output condition holds[k] = held[k] }""",
                        "transition note : chief[1, inf] -> chief when mine  transition give : hi[1, inf] -> hi when armed",
                        "connect c[k].gave -> store.put[1]  connect c[k].claimed -> store.claim[k]  connect store.holds[k] -> c[k].mine",
                        ""));
    }

    @ParameterizedTest
    @MethodSource("traps")
    void eachLemmaHoldsWhicheverCellIsTheChief(Trap trap) {
        LemmaComparison lemmas = new LemmaComparison(Effort.LARGE_LINE);

        for (int cells = 2; cells <= 3; cells++) {
            for (String places : new String[] {"hi = 1, chief, lo", "lo, chief, hi = 1"}) {
                String text = CHIEF.formatted(cells, trap.store, places, trap.cell, trap.wires, trap.lines);
                lemmas.compare(parse(text), text);
            }
        }

        assertThat(lemmas.checked).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anEntryWithoutACellIsNotTakenForTheEntryWithoutTheOther(int absent) {
        String text = """
                module Cell { place idle = 1, busy, done  transition start : idle[1, inf] -> busy  transition end : busy[1, inf] -> done }
                module Clock { place up = 1  transition tick : up[2, inf] -> up }
                configuration All { instance clock : Clock  instance c1 : Cell  instance c2 : Cell }
                configuration Out1 extends All { remove c1 }
                configuration Out2 extends All { remove c2 }
                initial Out%1$d
                switch drop1 : All -> Out1 keep all  switch afresh1 : All -> Out1
                switch drop2 : All -> Out2 keep all  switch afresh2 : All -> Out2
                property claim : EF c%1$d.done
                """.formatted(absent);

        assertThat(new ProofComparison().outcomeOf("claim", text)).isEqualTo(ProofComparison.Outcome.FALSE);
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
