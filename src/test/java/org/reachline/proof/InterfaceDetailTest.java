package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.proof.ProofComparison.Outcome;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverTransition;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.Models;

/** How much an interface shows: enough for the question at hand, and little more. */
class InterfaceDetailTest {
    /** A reactor that takes two locks in turn. A switch may restart its heating. */
    private static final String REACTORS = """
            constant HEAT = 9
            module Seq { input event pumped, heated  output condition wants_pump = for_pump  output condition wants_steam = for_steam
              output event pump_done = dosed  output event steam_done = hot
              place for_pump = 1, dosing, for_steam, heating, washing
              transition dose : for_pump -> dosing on pumped  transition dosed : dosing[2, inf] -> for_steam
              transition heat : for_steam -> heating on heated  transition hot : heating[HEAT, inf] -> washing
              transition washed : washing[1, inf] -> for_pump }
            module Lamp { place dark = 1 }
            module Reactor { input event pumped, heated  output condition wants_pump = seq.wants_pump
              output condition wants_steam = seq.wants_steam  output event pump_done = seq.pump_done  output event steam_done = seq.steam_done
              instance seq : Seq  instance lamp : Lamp  connect pumped -> seq.pumped  connect heated -> seq.heated }
            module Lock { input condition wants[1..3]  input event done[1..3]  output event got[k in 1..3] = give[k]  place free = 1, held[1..3]
              transition give[k in 1..3] : free -> held[k] when wants[k]  transition back[k in 1..3] : held[k] -> free on done[k] }
            mode Boiler = Main, Standby(HEAT = 10)
            configuration C[Boiler] { instance pump : Lock  instance steam : Lock  instance r[1..3] : Reactor
              for k in 1..3 { connect r[k].wants_pump -> pump.wants[k]  connect r[k].pump_done -> pump.done[k]  connect pump.got[k] -> r[k].pumped
                connect r[k].wants_steam -> steam.wants[k]  connect r[k].steam_done -> steam.done[k]  connect steam.got[k] -> r[k].heated } }
            switch change : Main <-> Standby keep all restarting changed clocks
            property claim : r[1].seq.for_pump leads to r[1].seq.dosing within %d
            """;

    /** A cell's door moves both while it has a part and while it has none. */
    private static final String CELL = """
            module Pod { input required event take, put  output condition ready = raw  place raw = 2, away
              transition give : raw -> away on take  transition get : away -> raw on put }
            module Control { input event put  output condition free = idle  output event done = finish  place idle = 1, busy, rinsing
              transition load : idle -> busy on put  transition finish : busy[4, inf] -> rinsing  %s
              transition rinsed : rinsing[4, inf] -> idle }
            module Door { input condition wanted  place shut = 1, open
              transition opens : shut[1, inf] -> open when wanted  transition shuts : open[1, inf] -> shut }
            module Cell { input event put  input condition wanted  output condition free = ctl.free  output event done = ctl.done
              instance ctl : Control  instance door : Door  connect put -> ctl.put  connect wanted -> door.wanted }
            module Arm { input condition ready, free[1..2]  output event moved[k in 1..2] = move[k]  place raised = 1
              transition move[k in 1..2] : raised[1, inf] -> raised when ready and free[k] }
            configuration C { instance pod : Pod  instance arm : Arm  instance cell[1..2] : Cell  connect pod.ready -> arm.ready
              for k in 1..2 { connect cell[k].free -> arm.free[k]  connect pod.ready -> cell[k].wanted
                connect arm.moved[k] -> pod.take, cell[k].put  connect cell[k].done -> pod.put } }
            """;

    /** Two feeders stop at a mark, and each may have a part on its way. */
    private static final String FEEDERS = """
            module Lane { input required event put  output condition has_room = room >= %d  place room = 100000, parts
              transition load : room -> parts on put  anytime transition unload : 50 * parts -> 50 * room }
            module Feeder { input condition go  output event fed = feed  place idle = 1, busy
              transition start : idle -> busy when go  transition feed : busy[1, 2] -> idle }
            configuration C { instance lane : Lane  instance f[1..3] : Feeder
              for k in 1..3 { connect lane.has_room -> f[k].go  connect f[k].fed -> lane.put } }
            """;

    private static ParsedModel parse(String text) {
        return ModelReader.parse(Models.sources(text));
    }

    private static CoverNet coverOf(String text, int... stations) {
        ParsedModel parsed = parse(text);
        ModeCluster cluster =
                LemmaComparison.clusterOf(new Board(new ModelQuestions(parsed)), new StationLine(parsed.model()));
        BitSet slice = new BitSet();
        IntStream.of(stations).forEach(slice::set);
        Rung rung = cluster.rungs.rung("", new BitSet(), slice, 1, 1);
        return cluster.newCover(rung, Reads.NOTHING).build().net();
    }

    private static Ruling lostEventsIn(Board board, String receiver, String input) {
        return board.questions().all().stream()
                .filter(question -> question instanceof Question.NoLostEvent lost
                        && lost.event().receiver().equals(receiver)
                        && lost.event().input().endsWith(input))
                .findFirst()
                .flatMap(board::ruling)
                .orElse(null);
    }

    @Test
    void anInterfaceInASliceHidesWhatOnlyOtherStationsRead() {
        String text = REACTORS.formatted(4);
        int lock = coverOf(text, 0).tokenLimits().size();

        int besideOneLock = coverOf(text, 0, 2).tokenLimits().size() - lock;
        int besideBoth = coverOf(text, 0, 1, 2).tokenLimits().size() - 2 * lock;

        assertThat(besideOneLock).isLessThan(besideBoth);
    }

    @Test
    void anInterfaceShowsTheEventThatForcesAWatchedStepOutsideItsSlice() {
        ParsedModel parsed = parse(REACTORS.formatted(4));
        ModeCluster cluster =
                LemmaComparison.clusterOf(new Board(new ModelQuestions(parsed)), new StationLine(parsed.model()));
        Fires pumpReturns = new Fires(parsed.model().configurations().stream()
                .map(net -> IntStream.range(0, net.transitions().size())
                        .filter(index -> net.transitions().get(index).name().equals("pump.back[1]"))
                        .boxed()
                        .toList())
                .toList());
        Rung reactor = cluster.rungs.rung("", new BitSet(), StationGraph.only(2), 1, 1);
        CoverBuilder builder = cluster.newCover(reactor, new Reads(List.of(), List.of(pumpReturns)));

        int signal = builder.signal(pumpReturns).orElseThrow();

        assertThat(builder.build().net().modes().getFirst().signals().get(signal))
                .isNotEmpty();
    }

    @Test
    void aSwitchThatRestartsATimerDoesNotHideHowLongAStationStaysAway() {
        assertThat(coverOf(REACTORS.formatted(4), 0, 2).modes().getFirst().transitions())
                .flatMap(CoverTransition::takes)
                .anyMatch(take -> take.earliest() == 10);
        assertThat(new ProofComparison().outcomeOf("claim", REACTORS.formatted(4)))
                .isEqualTo(Outcome.PROVED);
        assertThat(new ProofComparison().outcomeOf("claim", REACTORS.formatted(3)))
                .isEqualTo(Outcome.FALSE);
    }

    @Test
    void anInterfaceRemembersWhetherItsStationHoldsAPart() {
        ParsedModel parsed = parse(CELL.formatted(""));
        Board board = new Board(new ModelQuestions(parsed));

        LemmaComparison.clusterOf(board, new StationLine(parsed.model()));

        assertThat(lostEventsIn(board, "pod", "put")).isInstanceOf(Ruling.Passed.class);
    }

    @Test
    void aStationThatGivesAPartTwiceIsNotPassed() {
        String twice = CELL.formatted("transition again : rinsing[4, inf] -> busy");

        assertThat(lostEventsIn(LadderRuns.climbWithoutRefuting(parse(twice)), "pod", "put"))
                .isNull();
    }

    @Test
    void theRoomBelowAMarkIsShownToLastWithoutCountingTheBuffer() {
        Ruling ruling = lostEventsIn(LadderRuns.climb(FEEDERS.formatted(3)), "lane", "put");

        assertThat(ruling).isEqualTo(new Ruling.Passed("the whole line on interfaces"));
    }

    @Test
    void aMarkThatLeavesTooLittleRoomIsNotPassed() {
        String small = FEEDERS.formatted(2).replace("100000", "60");

        assertThat(lostEventsIn(LadderRuns.climbWithoutRefuting(parse(small)), "lane", "put"))
                .isNull();
    }
}
