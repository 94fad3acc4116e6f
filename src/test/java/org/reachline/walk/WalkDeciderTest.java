package org.reachline.walk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

/** The board replays each failure with the interpreter, so a failure that these tests see has a real trace. */
class WalkDeciderTest {
    private static final String LAMP = """
            module Lamp {
              place on_ = 1, off
              transition dark : on_[499, 503] -> off
              transition light : off[499, 503] -> on_
            }
            """;

    @ParameterizedTest
    @CsvSource({"7001, true", "7000, false"})
    void aWatchdogThatIsOneMillisecondTooShortFailsInEveryModeThatHasIt(int watchdog, boolean holds) {
        Board board = walk("""
                module Press {
                  place a = 1, b, c, d
                  output condition busy = not d
                  transition one : a[1000, 2000] -> b
                  transition two : b[1000, 2000] -> c
                  transition three : c[1000, 3000] -> d
                  transition again : d[50, 50] -> a
                }
                module Dog {
                  input condition busy
                  place idle = 1, armed, alarm
                  transition arm : idle -> armed when busy
                  transition calm : armed -> idle when not busy
                  transition bark : armed[%d, inf] -> alarm
                  invariant quiet : not alarm
                }
                configuration A { instance p : Press  instance d : Dog  connect p.busy -> d.busy }
                configuration B extends A {}
                initial A
                switch over : A -> B when p.d
                """.formatted(watchdog));
        assertThat(board.isOpen(new Question.InvariantHolds(0, 0))).isEqualTo(holds);
        assertThat(board.isOpen(new Question.InvariantHolds(1, 0))).isEqualTo(holds);
    }

    @Test
    void anEventThatIsLostInOneMillisecondOfALongWindowIsFound() {
        Board board = walk("""
                module Sender {
                  output event go = send
                  place ready = 1, done
                  transition send : ready[0, 1000000] -> done
                }
                module Receiver {
                  input required event go
                  place idle = 1, busy
                  transition early : idle[0, 333332] -> busy on go
                  transition late : idle[333334, inf] -> busy on go
                }
                configuration C { instance s : Sender  instance r : Receiver  connect s.go -> r.go }
                """);
        Question lost = only(board, Question.NoLostEvent.class);
        assertThat(failure(board, lost).moves().getLast().delay()).isEqualTo(333_333);
    }

    @Test
    void aRaceThatNeedsOneMillisecondOfALongWindowBehindTwoFiltersIsFound() {
        Board board = walk("""
                module Drive {
                  output condition there = out
                  place moving = 1, out
                  transition arrive : moving[0, 1000000] -> out
                }
                module Filter(time) {
                  input condition raw
                  output condition q = high
                  place low = 1, rising, high
                  transition edge : low -> rising when raw
                  transition set : rising[time, inf] -> high
                }
                module Control {
                  input condition seen
                  place waiting = 1, blind, done, crashed
                  transition early : waiting -> done when seen
                  transition look_away : waiting[777777, inf] -> blind
                  transition crash : blind -> crashed when seen
                  transition look_again : blind[1, inf] -> done
                  invariant safe : not crashed
                }
                configuration C {
                  instance d : Drive  instance f : Filter(20)  instance g : Filter(3007)  instance c : Control
                  connect d.there -> f.raw  connect f.q -> g.raw  connect g.q -> c.seen
                }
                """);
        assertThat(failure(board, new Question.InvariantHolds(0, 0))
                        .moves()
                        .getFirst()
                        .delay())
                .isBetween(774_750L, 774_751L);
    }

    @ParameterizedTest
    @CsvSource({"after 8000 within 9000, true", "after 8001, false", "within 8999, false"})
    void aTransitionThatLeadsToItselfMeasuresItsCycle(String bounds, boolean holds) {
        Board board = walk("""
                module M {
                  place a = 1, b
                  transition t : a[3000, 3500] -> b
                  transition u : b[5000, 5500] -> a
                  property cycle : t leads to t %s
                }
                configuration C { instance m : M }
                """.formatted(bounds));
        assertThat(board.hasFinding()).isNotEqualTo(holds);
        if (holds) {
            assertThat(board.smallestSeen(0)).hasValue(8000);
            assertThat(board.largestSeen(0)).hasValue(9000);
        }
    }

    @ParameterizedTest
    @CsvSource({"'', false", "fair fix, true"})
    void aWaitAtRestFailsUnlessTheOperatorIsFair(String line, boolean holds) {
        Board board = walk("""
                module M {
                  place run = 1, fault
                  transition fail : run[100, 200] -> fault
                  anytime transition fix : fault -> run
                  property mended : fault leads to run
                  %s
                }
                configuration C { instance m : M }
                """.formatted(line));
        assertThat(board.isOpen(new Question.PropertyHolds(0))).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"'', false", "rare retry, true"})
    void aRetryThatMayFailForEverIsShownAsALoopUnlessItIsRare(String line, boolean holds) {
        Board board = walk("""
                module M {
                  place trying = 1, done
                  transition retry : trying[700, 900] -> trying
                  transition succeed : trying[700, 900] -> done
                  transition next : done[10, 10] -> trying
                  property ends : trying leads to done
                  %s
                }
                configuration C { instance m : M }
                """.formatted(line));
        assertThat(board.isOpen(new Question.PropertyHolds(0))).isEqualTo(holds);
        if (!holds) {
            assertThat(failure(board, new Question.PropertyHolds(0)).loop()).isNotNegative();
        }
    }

    @ParameterizedTest
    @CsvSource({"'', false", "rare retry, true"})
    void aRetryBesideOtherStationsAndAnExactScanIsShownAsALoopUnlessItIsRare(String line, boolean holds) {
        Board board = walk("""
                module Scan { place cycle = 1  transition tick : cycle[200, 200] -> cycle }
                module Bath {
                  place trying = 1, plating, draining
                  transition retry : trying[242, 294] -> trying
                  transition contact : trying[242, 294] -> plating
                  transition stop : plating[2167, 2366] -> draining
                  transition next : draining[481, 977] -> trying
                  property connects : trying leads to contact
                  %s
                }
                configuration C { instance scan : Scan  for k in 1..6 { instance bath[k] : Bath } }
                """.formatted(line));
        assertThat(board.hasFinding()).isNotEqualTo(holds);
    }

    @Test
    void aLoopInNoTimeThroughSwitchesThatRestartAStationFailsAWaitInEachMode() {
        Board board = walk("""
                module Feeder {
                  place idle = 1, warming, running
                  transition start : idle -> warming
                  transition warm : warming[300, 300] -> running
                  transition feed : running[577, 594] -> running
                }
                module Press {
                  place up = 1, down
                  transition close : up[9000, 9500] -> down
                  transition open : down[100, 150] -> up
                  property cycle : close leads to open within 150
                }
                constant OUT = 0
                mode Outage = AllIn, FeederOut[k in 1..6](OUT = k)
                configuration Line[Outage] {
                  instance press : Press
                  for k in 1..6 where k != OUT { instance feeder[k] : Feeder }
                }
                switch take_out[k in 1..6] : AllIn -> FeederOut[k] when press.down keep all
                switch put_back[k in 1..6] : FeederOut[k] -> AllIn keep all
                """);

        assertThat(IntStream.range(0, board.questions().properties().size()))
                .hasSize(7)
                .allSatisfy(index -> {
                    Ruling.Failed failure = failure(board, new Question.PropertyHolds(index));
                    assertThat(failure.moves()
                                    .subList(failure.loop(), failure.moves().size()))
                            .allMatch(move -> move.delay() == 0);
                });
    }

    @Test
    void aJamBesideALampFailsLiveWithATraceThatEndsAtTheJam() {
        Board board = walk(LAMP + """
                module M {
                  place a = 1, b, jam
                  transition work : a[3000, 3500] -> b
                  transition back : b[5000, 5500] -> a
                  transition stick : b[5500, inf] -> jam
                  property works : live work
                }
                configuration C { instance m : M  instance lamp : Lamp }
                switch restart : C -> C
                """);
        assertThat(failure(board, new Question.PropertyHolds(0)).moves()).hasSizeLessThan(40);
        assertThat(board.isOpen(new Question.NoStandstill(0))).isTrue();
    }

    @Test
    void aLoopWithoutADelayIsATimeLock() {
        Board board = walk(LAMP + """
                module M {
                  place a = 1, b, c
                  transition go : a[100, 200] -> b
                  transition there : b -> c
                  transition back : c -> b
                }
                configuration C { instance m : M  instance lamp : Lamp }
                """);
        assertThat(failure(board, new Question.NoTimeLock(0)).moves()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"'', true", "allow deadlock in Off, false"})
    void aStandstillFailsUnlessItLeadsOnlyToAPlannedEnd(String line, boolean fails) {
        Board board = walk("""
                module M { place a = 1, b  transition go : a[100, 200] -> b }
                module Dark { place off = 1 }
                configuration On { instance m : M }
                configuration Off { instance d : Dark }
                initial On
                switch stop : On -> Off when m.b
                """ + line);
        assertThat(board.isOpen(new Question.NoStandstill(0))).isNotEqualTo(fails);
        assertThat(failure(board, new Question.NoDeadlock(1)).moves()).hasSize(2);
    }

    @Test
    void aKeepAllSwitchThatRestartsABusyInstanceFails() {
        Board board = walk("""
                module M(time) { place a = 1, b  transition go : a[time, time] -> b  transition back : b[9, 9] -> a }
                configuration Slow { instance m : M(2000) }
                configuration Fast { instance m : M(1000) }
                initial Slow
                switch hurry : Slow -> Fast keep all
                """);
        assertThat(failure(board, only(board, Question.NoKeepLoss.class)).moves())
                .hasSize(1);
    }

    @Test
    void aGoalThatAWalkMeetsProvesEfAndFailsAg() {
        Board board = walk(LAMP + """
                configuration C { instance lamp : Lamp }
                property may : EF lamp.off
                property never : AG not lamp.off
                property cannot : EF (lamp.off and lamp.on_)
                """);
        assertThat(IntStream.range(0, 3)
                        .mapToObj(index ->
                                board.questions().properties().get(index).name() + " "
                                        + board.ruling(new Question.PropertyHolds(index))
                                                .map(ruling -> ruling.getClass().getSimpleName())
                                                .orElse("open")))
                .containsExactlyInAnyOrder("may Passed", "never Failed", "cannot open");
    }

    @Test
    void onceAllIsProvedTheLongerSliceMeetsTheBoundOfEveryMode() {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources("""
                constant SLOW = 0
                mode Speed = Gear[k in 1..12](SLOW = 100 * k)
                module M { place at[0] = 1, at[1..6]
                  transition on_[k in 1..6] : at[k - 1][10, 10 + SLOW] -> at[k]
                  transition again : at[6][1, 1] -> at[0]
                  property through : at[0] leads to at[6] within 9000 }
                configuration C[Speed] { instance m : M }
                for k in 1..11 { switch up[k] : Gear[k] -> Gear[k + 1] when m.at[6] }
                """))));
        List<Integer> waits = IntStream.range(0, board.questions().properties().size())
                .filter(index -> board.questions().claim(index) instanceof Claim.LeadsTo)
                .boxed()
                .toList();
        IntStream.range(0, 12).forEach(board::sawEntered);
        for (int gear = 1; gear <= 12; gear++) {
            board.pass(new Question.PropertyHolds(waits.get(gear - 1)), new Ruling.Passed("", 60 + 600L * gear, null));
        }
        board.open().stream()
                .filter(board.questions()::isRequired)
                .forEach(question -> board.pass(question, new Ruling.Passed("")));

        WalkDecider.LONGER.decide(board, Resources.of(1, 1 << 28));

        assertThat(waits.stream().map(wait -> board.largestSeen(wait).orElse(0)))
                .containsExactlyElementsOf(LongStream.rangeClosed(1, 12)
                        .mapToObj(gear -> 60 + 600 * gear)
                        .toList());
    }

    @Test
    void climbingMeetsTheLongestTimeOfAChainWithManyChoicesAndWindows() {
        StringBuilder module = new StringBuilder("module M {\n place p0 = 1\n");
        for (int stage = 0; stage < 24; stage++) {
            module.append("""
                    place quick%1$d, slow%1$d, p%2$d
                    transition go%1$d : p%1$d[100, 100] -> quick%1$d
                    transition detour%1$d : p%1$d[100, 100] -> slow%1$d
                    transition near%1$d : quick%1$d[10, 20] -> p%2$d
                    transition far%1$d : slow%1$d[500, 900] -> p%2$d
                    """.formatted(stage, stage + 1));
        }
        Board board = walk(module + """
                  transition again : p24[1, 1] -> p0
                  property through : p0 leads to p24 within 24000
                }
                configuration C { instance m : M }
                """, new WalkDecider(1, 20_000, 1_000_000), 1);
        assertThat(board.largestSeen(0)).hasValue(24_000);
        assertThat(board.hasFinding()).isFalse();
    }

    @Test
    void whatASliceFindsDoesNotDependOnTheNumberOfCores() {
        String text = LAMP + """
                module M {
                  place a = 1, count
                  transition add : a[1, 5000] -> a + count
                  invariant few : count < 30
                }
                configuration C { instance m : M  instance lamp : Lamp }
                """;
        List<Optional<Ruling>> rulings = IntStream.of(1, 2)
                .mapToObj(cores -> walk(text, new WalkDecider(7, 1_000_000, 2_000_000), cores)
                        .ruling(new Question.InvariantHolds(0, 0)))
                .toList();
        assertThat(rulings.getFirst()).isPresent().isEqualTo(rulings.getLast());
    }

    private static Board walk(String text) {
        return walk(text, new WalkDecider(1, 20_000, 300_000), 1);
    }

    private static Board walk(String text, WalkDecider decider, int cores) {
        Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(text))));
        decider.decide(board, Resources.of(cores, 1 << 28));
        return board;
    }

    private static Question only(Board board, Class<? extends Question> kind) {
        return board.questions().all().stream()
                .filter(kind::isInstance)
                .findFirst()
                .orElseThrow();
    }

    private static Ruling.Failed failure(Board board, Question question) {
        return (Ruling.Failed) board.ruling(question).orElseThrow();
    }
}
