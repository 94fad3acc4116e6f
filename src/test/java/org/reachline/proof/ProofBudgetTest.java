package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.Reference;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverSearch;
import org.reachline.proof.cover.PathQuery;
import org.reachline.proof.line.Boundaries;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.Models;
import org.reachline.walk.WalkDecider;

/** Proofs and walks stay within their memory, and each of their phases can be stopped. */
class ProofBudgetTest {
    enum Plant {
        /** Each marking has deadlines of its own. */
        ROBOTS("configuration Shop { " + PaintShop.robots(20) + """
                  invariant few : sum k in 1..20 : robot[k].out <= 20
                  property parks : robot[3].out leads to robot[3].park within 9000 }
                """),
        /** Each marking has a step of its own. */
        HALTED("""
                module Button { output event halt = push  place up = 1  anytime transition push : up -> up }
                module Fan(size) { input event halt  place off = 1, running, blades = size
                  anytime transition start : off -> running  transition stop : running + size * blades -> off + size * blades on halt }
                configuration Shop { instance button : Button  instance fan[k in 1..60] : Fan(k)
                  for k in 1..60 { connect button.halt -> fan[k].halt } }
                """),
        FEW_ROBOTS("configuration Shop { " + PaintShop.robots(8) + """
                  property rests : AG EF all k in 1..8 : robot[k].home
                  property meets : AF all k in 1..8 : robot[k].out }
                """),
        EQUAL_ROBOTS("""
                configuration Shop { instance robot[1..16] : Robot(5000)
                  invariant few : sum k in 1..16 : robot[k].out <= 16 }
                """),
        /** Each transition has two windows. */
        PAIRS("""
                module Pair(time) { place a = 1, b = 1
                  transition join : a[time, time + 50] + b[time - 20, time + 90] -> a + b }
                configuration Shop { instance pair[k in 1..6] : Pair(100 * k)
                  invariant few : sum k in 1..6 : pair[k].a <= 6 }
                """),
        RECIPES("""
                constant TIME = 0
                mode Colour = C[k in 1..40](TIME = k)
                configuration Shop[Colour] { instance loader : Loader  instance booth : Booth(900 + TIME)  instance unloader : Unloader
                """ + PaintShop.feeds("loader", "booth") + PaintShop.feeds("booth", "unloader") + """
                }
                switch change : any Colour -> any Colour when booth.seq.free keep all restarting changed clocks
                """),
        /** Only a run of 40,000 steps enters its second mode. */
        COUNTER("""
                module Pump { place idle = 1, busy, strokes
                  transition push : idle[20, 20] -> busy when strokes < 20000  transition pull : busy[30, 30] -> idle + strokes }
                configuration Run { instance pump : Pump }
                configuration Service { instance robot : Robot(5000) }
                switch worn : Run -> Service when pump.strokes >= 20000
                switch mended : Service -> Run
                initial Run
                """);

        private final String text;

        Plant(String text) {
            this.text = text;
        }

        Board newBoard() {
            return boardOf(text);
        }
    }

    private static Board boardOf(String text) {
        return new Board(new ModelQuestions(ModelReader.parse(Models.sources(PaintShop.model(text)))));
    }

    @ParameterizedTest
    @EnumSource(names = {"ROBOTS", "HALTED"})
    void aSearchHoldsAboutWhatItHasPaidFor(Plant plant) {
        StationLine line = new StationLine(plant.newBoard().questions().model());
        BitSet all = line.mode(0).stations();
        CoverNet net = new CoverBuilder(line, Boundaries.of(line), List.of(0), all, Map.of(), Lemmas.NONE)
                .build()
                .net();
        long limitBytes = 64 << 20;
        long before = liveHeapBytes();
        CoverSearch search = new CoverSearch(net, new MemoryAccount(new MemoryPool(limitBytes)), Long.MAX_VALUE);

        assertThatThrownBy(() -> new PathQuery(List.of(), 1).answer(search))
                .isInstanceOf(NoVerdictException.class)
                .hasMessageContaining("out of memory");

        try {
            assertThat(liveHeapBytes() - before).isLessThan(limitBytes * 3 / 2);
        } finally {
            Reference.reachabilityFence(search);
        }
    }

    private static long liveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    @Test
    void aProofThatPassesItsMemoryCostsOnlyItsOwnVerdict() {
        Board board = Plant.ROBOTS.newBoard();
        Resources resources = Resources.of(1, 4 << 20);

        new Ladder().decide(board, resources);

        assertThat(resources.memory().familyRefusal()).isPresent();
        assertThat(LadderRuns.proofOf(board, "parks")).isPresent();
    }

    @Test
    void aLongRunIsFollowedInMemoryThatGrowsOnlyWithItsLength() {
        Board board = Plant.COUNTER.newBoard();

        new Ladder().decide(board, Resources.of(1, 64 << 20));

        assertThat(board.isEntered(1)).isTrue();
    }

    @Test
    void theRecordsOfALongLineShareTheirWalks() {
        Board board = boardOf("configuration Shop { instance loader : Loader\n" + PaintShop.booths("loader", 300)
                + "instance unloader : Unloader\n" + PaintShop.feeds("booth300", "unloader") + "}");
        Resources resources = Resources.of(1, 96 << 20);

        WalkDecider.FIRST.decide(board, resources);

        assertThat(resources.memory().familyRefusal()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "RECIPES, StationLine",
        "RECIPES, Boundaries",
        "RECIPES, Walker",
        "RECIPES, ZenoProof",
        "RECIPES, CoverBuilder",
        "RECIPES, CoverKeys",
        "RECIPES, PhaseMerger",
        "RECIPES, ModeMoves",
        "ROBOTS, ModeStepper",
        "ROBOTS, CoverGraph",
        "ROBOTS, ZoneLists",
        "PAIRS, MarkingClocks",
        "EQUAL_ROBOTS, Symmetry",
        "EQUAL_ROBOTS, Orbit",
        "FEW_ROBOTS, Arena",
        "FEW_ROBOTS, ForcedRuns",
        "FEW_ROBOTS, MarkingParts",
        "COUNTER, RunFinder",
        "COUNTER, GuidedObserver",
        "COUNTER, RealRuns"
    })
    void aCancelIsHeededWithinEachPhase(Plant plant, String phase) {
        Board board = plant.newBoard();
        Resources resources = Resources.of(1, 32 << 20);
        AtomicBoolean cancelled = new AtomicBoolean();
        BooleanSupplier unwanted = () -> {
            if (isPolledBy(phase)) {
                cancelled.set(true);
            }
            return cancelled.get();
        };

        assertThatThrownBy(() -> Interruption.run(unwanted, () -> new Ladder().decide(board, resources)))
                .isInstanceOf(CancellationException.class);

        assertThat(resources.memory().familyBytes())
                .as("what the searches still hold")
                .isEqualTo(resources.memory().heldBytes());
    }

    /** Whether a class has called the poll that is under way, itself or through its search's meter. */
    private static boolean isPolledBy(String name) {
        return StackWalker.getInstance()
                .walk(frames -> frames.map(frame -> frame.getClassName().replaceAll(".*\\.|\\$.*", ""))
                        .filter(own -> !List.of("ProofBudgetTest", "Interruption", "SearchMeter")
                                .contains(own))
                        .findFirst())
                .filter(name::equals)
                .isPresent();
    }
}
