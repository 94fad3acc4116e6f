package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Multiset;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Holds the bounds by {@link Stages} against the plain definitions. No other rule is tried. */
class StagesTest {
    private final WaitComparison comparison =
            new WaitComparison(line -> line.ungrouped().orElse(line), (proof, _) -> proof.proveByStages(Effort.LEMMAS));
    private final Multiset<String> proofs = comparison.proofs;

    private static final String FORK = RandomForks.MODULES + """
            configuration M { instance desk : %s  instance power : Power  instance feed : Feed(2)  instance crane : Crane(1)  instance belt : Belt(1)
              instance a[1] : Cell(1, 1, 0)  instance a[2] : Cell(%s)
              connect desk.run -> feed.run  connect feed.offers -> crane.offered  connect crane.took -> feed.taken  connect power.run -> belt.next
              for k in 1..2 { connect a[k].free -> crane.free[k]  connect crane.sent[k] -> a[k].put
                connect a[k].offers -> belt.asks[k]  connect belt.grant[k] -> a[k].next  connect a[k].sent -> belt.put[k] }
              %s }
            initial M  %s
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | Power | 5, 6, 0 | FIRST |
            true  | Desk  | 5, 6, 0 | TAKT unless desk.stopped |
            true  | Power | 5, 6, 0 | FIRST unless a[1].stuck |
            false | Desk  | 5, 6, 0 | TAKT |
            false | Power | 5, 6, 0 | FIRST within 10 |
            false | Power | 5, 6, 1 | TAKT |
            true  | Power | 5, 6, 2 | TAKT |
            true  | Power | 5, 6, 0 | FIRST | N { instance a[2] : Cell(12, 14, 0) }  switch slower : M -> N when crane.home keep all restarting changed clocks
            false | Power | 5, 6, 0 | FIRST | switch again : M -> M when a[2].busy keep desk, power, feed, crane, belt, a[1]
            false | Power | 5, 6, 0 |       | TAKT  switch again : M -> M when a[2].busy
            """)
    void aTaktIsBoundedJustIfAPartMustComeThroughOneLane(
            boolean proved, String feed, String cell, @Nullable String property, @Nullable String rest) {
        comparison.compare(FORK.formatted(feed, cell, Strings.nullToEmpty(property), Strings.nullToEmpty(rest))
                .replace("TAKT", "property takt : belt.hand leads to belt.hand")
                .replace("FIRST", "property first : belt.free leads to belt.hand")
                .replace("N {", "configuration N extends M {"));

        assertThat(proofs.contains(Stages.WORDS)).as("%s", proofs).isEqualTo(proved);
    }

    /** The looser limit of B is proved first, and then that of A is tried alone. */
    @Test
    void aStageBeginsInEachModeThatAWaitIsCarriedTo() {
        comparison.compare("constant D = 0  mode Pace = A, B(D = 8)\n"
                + FORK.formatted(
                                "Power",
                                "5 + D, 6 + D, 0",
                                "property first : belt.free leads to belt.hand within 14 + 10 * D",
                                "switch slower : A -> B when a[1].empty and a[2].empty keep all")
                        .replace("Cell(1, 1, 0)", "Cell(1 + 2 * D, 1 + 2 * D, 0)")
                        .replace("configuration M", "configuration M[Pace]")
                        .replace("initial M", ""));

        assertThat(proofs.count(Stages.WORDS)).isOne();
    }

    @Test
    void onForksNoBoundIsTooLowAndManyAreFound() {
        comparison.compareEach(40, RandomForks::text);
        assertThat(proofs.count(Stages.WORDS)).as("%s", proofs).isGreaterThan(proofs.count("bounded") / 4);
    }

    @Test
    void onOtherLinesNoBoundIsTooLow() {
        comparison.compareEach(20, RandomChains::text);
        comparison.compareEach(5, RandomTangledLines::text);
        comparison.compareEach(5, RandomStationLines::text);
        assertThat(proofs.count(Stages.WORDS)).as("%s", proofs).isPositive();
    }
}
