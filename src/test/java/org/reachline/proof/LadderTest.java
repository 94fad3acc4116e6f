package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.proof.LadderRuns.climb;
import static org.reachline.proof.LadderRuns.proofOf;

import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.failure.Defects;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;

/** What the ladder decides of lines in milliseconds, and what it takes from the store. */
class LadderTest {
    /** A robot feeds two presses, whose rams can jam until an operator frees them. */
    private static final String LINE = """
            module Ram(slow) {
              input condition run
              output condition down = out
              output condition up = home
              place home = 1, going, out, coming, stuck
              transition go : home -> going when run
              transition arrive : going[700, slow] -> out
              transition leave : out -> coming when not run
              transition back : coming[400, 450] -> home
              anytime transition jam : going -> stuck
              %s
            }
            module Control {
              input required event put
              input condition down, up
              output condition run = pressing or holding
              output condition free = idle
              place idle = 1, pressing, holding, lifting
              transition load : idle -> pressing on put
              transition hold : pressing -> holding when down
              transition lift : holding[3000, inf] -> lifting
              transition done : lifting -> idle when up
            }
            module Press(slow) {
              input event put
              output condition free = ctl.free
              instance ram : Ram(slow)
              instance ctl : Control
              connect put -> ctl.put
              connect ctl.run -> ram.run
              connect ram.down -> ctl.down
              connect ram.up -> ctl.up
              invariant safe : ctl.idle implies ram.home
              property works : live ctl.done
              property cycle : ctl.load leads to ctl.done within 4500 unless ram.stuck
            }
            module Robot {
              input condition free1, free2
              output event put1 = drop1
              output event put2 = drop2
              place idle = 1, to1, to2, back
              transition pick1 : idle -> to1 when free1
              transition pick2 : idle -> to2 when free2
              transition drop1 : to1[900, 1000] -> back
              transition drop2 : to2[900, 1000] -> back
              transition home : back[900, 1000] -> idle
              property works : live home
            }
            configuration Run {
              instance robot : Robot
              instance one : Press(850)
              instance two : Press(%d)
              connect one.free -> robot.free1
              connect two.free -> robot.free2
              connect robot.put1 -> one.put
              connect robot.put2 -> two.put
            }
            initial Run
            """;

    private static final String OPERATOR = "anytime transition free : stuck -> coming";

    @Test
    void aLineWithJamsIsWhollyDecidedWithExactBounds() {
        Board board = climb(LINE.formatted(OPERATOR, 900));

        assertThat(board.isDecided()).isTrue();
        assertThat(board.hasFinding()).isFalse();
        assertThat(proofOf(board, "one.cycle")).contains(new Ruling.Passed("its station alone", 4300L, null));
        assertThat(proofOf(board, "two.works").orElseThrow().provedBy()).isEqualTo("the whole line on interfaces");
    }

    @ParameterizedTest
    @CsvSource({"1050, false", "1051, true"})
    void aCycleThatIsOneMillisecondTooLongIsRefutedWithoutAWalk(int slow, boolean fails) {
        Board board = climb(LINE.formatted(OPERATOR, slow));

        assertThat(board.isDecided()).isTrue();
        assertThat(failures(board)).isEqualTo(fails ? "two.cycle" : "");
    }

    @Test
    void aStationThatCanJamForGoodBesideAWorkingOneHasItsLiveRefuted() {
        Board board = climb(LINE.formatted("", 900));

        assertThat(failures(board)).contains("one.works", "two.works", "robot.works");
    }

    @ParameterizedTest
    @CsvSource({"allow deadlock in Off, true", "'', false"})
    void aLineThatRunsOutIntoAPlannedEndHasNoStandstill(String allowance, boolean holds) {
        Board board = climb("""
                module Batch { place a = 1, b  transition work : a[1000, 2000] -> b }
                module Dark { place off = 1 }
                configuration On { instance batch : Batch }
                configuration Off { instance dark : Dark }
                initial On
                switch stop : On -> Off when batch.b
                """ + allowance);

        assertThat(board.ruling(new Question.NoStandstill(0)).orElse(null) instanceof Ruling.Passed)
                .isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"On, true", "Off, false"})
    void aModeThatEndsByStartingAnotherAfreshMovesAgainIfThatOneDoes(String next, boolean holds) {
        Board board = climb("""
                module Purge { place a = 1, b  transition flush : a[1000, 2000] -> b }
                module Belt { place a = 1  transition turn : a[100, 200] -> a }
                module Dark { place off = 1  anytime transition look : off -> off }
                configuration Rinse { instance purge : Purge }
                configuration On { instance belt : Belt }
                configuration Off { instance dark : Dark }
                initial Rinse
                urgent switch done : Rinse -> %s when purge.b
                """.formatted(next));

        assertThat(board.ruling(new Question.NoStandstill(0)).orElse(null) instanceof Ruling.Passed)
                .isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"'', true", "transition drop : offered -> gone, false"})
    void aTimerThatHasLongRunOutStillForcesItsStep(String rival, boolean holds) {
        Board board = climb("""
                module Dock {
                  place dock = 1, coming = 1, offered, gone
                  anytime transition offer : coming -> offered
                  transition ship : dock[100, inf] + offered -> dock + coming
                  %s
                  property works : live ship
                }
                module Lamp { place a = 1  transition blink : a[50, 50] -> a }
                configuration On { instance dock : Dock  instance lamp : Lamp }
                initial On
                """.formatted(rival));

        assertThat(proofOf(board, "dock.works").isPresent()).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"'back : b[100, 200] -> a', true", "'back : a[500, 600] -> a', false"})
    void aModeHasItsFairPathsThoughAnUrgentSwitchEndsItsNeighbour(String back, boolean holds) {
        Board board = climb("""
                module Cell {
                  input event nudge
                  place a = 1, b
                  transition go : a[100, 200] -> b
                  transition slip : b[100, 200] -> b
                  transition %s
                  transition sway : b -> b on nudge
                  fair sway
                  rare slip
                  property ends : AG AF a
                }
                configuration On { instance cell : Cell }
                configuration Purge extends On {}
                initial On
                switch away : On -> Purge when cell.b keep cell
                urgent switch home : Purge -> On when cell.a keep cell
                """.formatted(back));

        assertThat(IntStream.range(0, board.questions().properties().size())
                        .filter(index -> board.questions()
                                .properties()
                                .get(index)
                                .title()
                                .equals("fair_path_exists in On"))
                        .mapToObj(index ->
                                board.ruling(new Question.PropertyHolds(index)).orElse(null) instanceof Ruling.Passed))
                .containsExactly(holds);
    }

    @Test
    void anEditInsideOneStationInfersOnlyItsInterfaceAnew() {
        Store store = new MemoryStore();
        assertThat(withStore(LINE.formatted(OPERATOR, 900), store).rebuilt(0)).containsExactly("one", "two");

        Board edited = withStore(LINE.formatted(OPERATOR, 950), store);

        assertThat(edited.isDecided()).isTrue();
        assertThat(edited.reused(0)).containsExactly("one");
        assertThat(edited.rebuilt(0)).containsExactly("two");
        assertThat(proofOf(edited, "two.cycle").orElseThrow().atMost()).isEqualTo(4400);
    }

    @Test
    void aStoredInterfaceDoesNotHideThatTheOperatorIsGone() {
        Store store = new MemoryStore();
        assertThat(withStore(LINE.formatted(OPERATOR, 900), store).hasFinding()).isFalse();

        assertThat(failures(withStore(LINE.formatted("", 900), store))).contains("one.works");
    }

    @Test
    void tooLittleMemoryLeavesQuestionsOpenAndPassesNothingFalse() {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(LINE.formatted("", 1051)))));
        new Ladder().decide(board, Resources.of(1, 1_000));

        assertThat(board.isDecided()).isFalse();
        assertThat(proofOf(board, "two.cycle")).isEmpty();
        assertThat(proofOf(board, "two.works")).isEmpty();
    }

    @Test
    void aStoredProofOfAnotherFormatIsADefectAndIsProvedAnew() {
        Store garbled = new Store() {
            @Override
            public Optional<byte[]> get(byte[] key) {
                return Optional.of(Cbor.write("of another format"));
            }

            @Override
            public boolean put(byte[] key, byte[] value) {
                return false;
            }
        };

        assertThat(withStore(LINE.formatted(OPERATOR, 900), garbled).rebuilt(0)).containsExactly("one", "two");
        assertThat(Defects.drain()).isNotEmpty();
    }

    private static Board withStore(String text, Store store) {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(text))));
        new Ladder().decide(board, new Resources(() -> 2, new MemoryAccount(new MemoryPool(1 << 28)), store));
        return board;
    }

    private static String failures(Board board) {
        return String.join(
                " ",
                IntStream.range(0, board.questions().properties().size())
                        .filter(index ->
                                board.ruling(new Question.PropertyHolds(index)).orElse(null) instanceof Ruling.Failed)
                        .mapToObj(index ->
                                board.questions().properties().get(index).name())
                        .toList());
    }
}
