package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Multiset;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.decide.Board;
import org.reachline.decide.Ruling;

/**
 * Holds the bounds of growing slices against the plain definitions. No other rung is tried, so those slices and their limits give every answer.
 * The options {@code reachline.firstSeed} and {@code reachline.seeds} choose the random models.
 */
class ChainedBoundsTest {
    private final WaitComparison comparison =
            new WaitComparison(line -> line, (proof, time) -> proof.provePiecewise(Effort.LEMMAS, time));
    private final Multiset<String> proofs = comparison.proofs;

    /** The parts pass from a through b to c. The wait at c needs a limit on b, and that one on a. */
    private static final String CHAIN = """
            constant FEED = 4  constant WORK = 1  constant READY = 0
            module Desk { output condition run = running  place running = 1, stopped
              anytime transition stop : running -> stopped  transition resume : stopped[9, 9] -> running }
            module Power { output condition run = mains  place mains = 1 }
            module Cell(least, most, full) { input condition offered  input event taken  output event took = load  output condition offers = done
              place empty = 1 - full, busy, done = full  transition load : empty -> busy when offered
              transition finish : busy[least, most] -> done  transition unload : done -> empty on taken }
            module Sink { input condition offered  output event took = load  place idle = 1, busy
              transition load : idle -> busy when offered  transition finish : busy[1, 1] -> idle }
            configuration M { instance desk : %s  instance a : Cell(FEED, FEED + 1, READY)  instance b : Cell(WORK, WORK + 2, 0)  instance c : Sink
              connect desk.run -> a.offered  connect a.offers -> b.offered  connect b.took -> a.taken
              connect b.offers -> c.offered  connect c.took -> b.taken
              %s }
            %s
            """;

    private static final String TAKT = "property takt : c.load leads to c.load";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | Power | property first : c.idle leads to c.load |
            true  | Desk  | TAKT unless desk.stopped |
            false | Desk  | TAKT |
            false | Power | TAKT | switch again : M -> M when b.done keep desk, c
            true  | Power | property first : c.idle leads to c.load | switch again : M -> M when c.busy keep desk, a, b
            true  | Power | | switch again : M -> M when c.busy and b.empty  TAKT
            true  | Power | TAKT | N { instance a : Cell(0, 1, 1) }  switch ready : M -> N when a.busy keep desk, b, c  initial M
            true  | Power | TAKT | N { instance a : Cell(8, 9, 0) }  switch slower : M -> N when b.done keep all  initial M
            """)
    void theEndOfAChainIsBoundedByLimitsJustIfItsPartsMustCome(
            boolean proved, String feed, @Nullable String property, @Nullable String rest) {
        String text = CHAIN.formatted(feed, Strings.nullToEmpty(property), Strings.nullToEmpty(rest));

        compare(text.replace("TAKT", TAKT).replace("N {", "configuration N extends M {"));

        assertThat(proofs.contains(GrowingSlice.WITH_LIMITS)).as("%s", proofs).isEqualTo(proved);
    }

    /** A sink that has waited long goes cold, and is awake once it has power. A limit that cut off that long stay would hide both. */
    private static final String COLD_SINK = """
            module ColdSink(last) { input condition offered, power  output event took = load or late
              place idle = 1, cold, awake, busy
              transition load : idle -> busy when offered  transition cool : idle[12, 12] -> cold
              transition wake : cold -> awake when power  transition late : awake -> busy when offered
              transition finish : busy[last, last] -> idle }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Desk  | c.awake leads to c.finish unless desk.stopped |
            Power | c.awake leads to c.finish | N { disconnect desk.run -> a.offered  disconnect desk.run -> c.power }  switch off : M -> N when b.done keep all  switch back : N -> M keep all
            Power | c.idle leads to c.finish | N { instance a : Cell(0, 0, 1)  instance b : Cell(0, 0, 1)  instance c : ColdSink(6) }  switch quick : M -> N when b.empty keep desk, c
            """)
    void aLimitCutsOffNoStayThatAnExcuseOrAnotherModeHasMadeLonger(String feed, String claim, @Nullable String rest) {
        compare(COLD_SINK
                + CHAIN.formatted(
                                feed,
                                "connect desk.run -> c.power  property claim : " + claim,
                                "initial M " + Strings.nullToEmpty(rest))
                        .replace("c : Sink", "c : ColdSink(1)")
                        .replace("N {", "configuration N extends M {"));

        assertThat(proofs.contains(GrowingSlice.WITH_LIMITS)).as("%s", proofs).isTrue();
    }

    @Test
    void aSwitchBeginsAStayAnewThoughItChangesNothingInTheSlice() {
        compare(CHAIN.formatted("Power", """
                        instance z : Cell(5, 5, 0)  instance y : Cell(1, 1, 0)  connect desk.run -> y.offered
                        connect y.offers -> z.offered  connect z.took -> y.taken  connect z.offers -> a.offered  connect a.took -> z.taken
                        property claim : c.idle leads to c.load""", "switch again : M -> M keep desk, a, b")
                .replace("connect desk.run -> a.offered", "")
                .replace("Cell(FEED, FEED + 1, READY)", "Cell(2, 2, 1)")
                .replace("Cell(WORK, WORK + 2, 0)", "Cell(2, 2, 1)"));

        assertThat(proofs.contains(GrowingSlice.WITH_LIMITS)).as("%s", proofs).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hall.one.busy or hall.two.busy leads to hall.bell.ring",
                "hall.started leads to hall.two.finish after 0",
                "hall.done leads to hall.done"
            })
    void theBoundsOfATriggerAreTheWorstOfItsParts(String claim) {
        compare("""
                module Cell(rest, work) { output event started = start  output event done = finish  place idle = 1, busy
                  transition start : idle[rest, rest] -> busy  transition finish : busy[work, work] -> idle }
                module Bell { input event done  place up = 1  transition ring : up -> up on done }
                module Hall { output event started = one.started or two.started  output event done = one.done or two.done
                  instance one : Cell(10, 2)  instance two : Cell(3, 4)  instance bell : Bell
                  connect one.done -> bell.done  connect two.done -> bell.done }
                configuration M { instance hall : Hall  property claim : %s }
                """.formatted(claim));

        assertThat(proofs.count("bounded")).isOne();
        assertThat(proofs.size()).as("%s", proofs).isEqualTo(2);
    }

    /** The wait of u1 holds just if u2 and u3 come once each. That takes 6, and u2 can come again if it pauses for no more than 3. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | 20 | CLAIM |
            false | 3  | CLAIM |
            false | 20 | CLAIM | switch again : M -> M when lock.free keep lock, u1, u3
            false | 20 | CLAIM | N { }  switch once : M -> N when u2.using keep u1, u3  initial M
            true  | 20 |       | CLAIM
            false | 20 |       | CLAIM  N { instance u1 : User(1, 20, 1) }  switch once : M -> N when u2.resting and u1.asking and lock.free  initial M
            """)
    void eachUserComesOnceWithinAWaitOnlyIfItsPauseIsLonger(
            boolean holds, int pause, @Nullable String inside, @Nullable String rest) {
        Board board = compare("""
                module User(hold, pause, early) { input condition granted  output condition request = asking or using
                  place resting = 1 - early, asking = early, using
                  transition ask : resting[pause, pause] -> asking  transition begin : asking -> using when granted
                  transition finish : using[hold, hold] -> resting }
                module Lock { input condition request[1..3]  place free = 1
                  for k in 1..3 { output condition grant[k] = owner[k]  place owner[k]
                    transition give[k] : free -> owner[k] when request[k]  transition back[k] : owner[k] -> free when not request[k] } }
                configuration M { instance lock : Lock  instance u1 : User(1, 20, 1)  instance u2 : User(3, %d, 1)  instance u3 : User(3, 20, 1)
                  connect u1.request -> lock.request[1]  connect u2.request -> lock.request[2]  connect u3.request -> lock.request[3]
                  connect lock.grant[1] -> u1.granted  connect lock.grant[2] -> u2.granted  connect lock.grant[3] -> u3.granted
                  %s }
                %s
                """.formatted(pause, Strings.nullToEmpty(inside), Strings.nullToEmpty(rest))
                .replace("CLAIM", "property claim : u1.asking leads to u1.using within 6")
                .replace("N {", "configuration N extends M {"));

        assertThat(LadderRuns.proofOf(board, "claim").map(Ruling.Passed::provedBy))
                .isEqualTo(Optional.of(GrowingSlice.WITH_TURNS).filter(_ -> holds));
    }

    @Test
    void aGateWithoutPlacesMakesNoStandOfItsCell() {
        compare("""
                module Gate { input event enters  output event leaves = pass  transition pass : -> on enters }
                module Drill { input event go  output event done = finish  place idle = 1, busy
                  transition start : idle -> busy on go  transition finish : busy[2, 3] -> idle }
                module Cell { input event go  output event done = drill.done  instance gate : Gate  instance drill : Drill
                  connect go -> gate.enters  connect gate.leaves -> drill.go }
                module Feed { input event done  output event go = send  place ready = 1, waiting, spare, more
                  transition send : ready[1, 1] -> waiting  transition back : waiting -> ready on done
                  property claim : send leads to back }
                configuration M { instance feed : Feed  instance cell : Cell  connect feed.go -> cell.go  connect cell.done -> feed.done }
                """);

        assertThat(proofs.size()).as("%s", proofs).isGreaterThan(proofs.count("bounded"));
    }

    /** The user never asks, or always does. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | transition serve : turn                 | transition skip : turn                 | 0
            0 | transition serve : turn                 | transition skip : turn[3, inf]         | 3
            1 | transition serve : turn[3, inf]         | transition skip : turn                 | 3
            0 | transition serve : turn                 | anytime transition skip : turn         |
            1 | anytime transition serve : turn         | transition skip : turn                 |
            0 | transition serve : turn                 | transition skip : turn + key           |
            """)
    void oneOfTwoRivalsIsDueAtOnceOnlyIfBothWouldBe(int asks, String serving, String skipping, @Nullable Long bound) {
        Board board = compare("""
                module User { output condition asks = waiting  place waiting = %d, clock = 1
                  transition tick : clock[5, 5] + waiting -> clock + waiting }
                module Arbiter { input condition asks  place turn = 1, key, over
                  %s -> over when asks  %s -> over when not asks  property claim : turn leads to over }
                configuration M { instance user : User  instance lock : Arbiter  connect user.asks -> lock.asks }
                """.formatted(asks, serving, skipping));

        assertThat(LadderRuns.proofOf(board, "lock.claim").map(Ruling.Passed::atMost))
                .isEqualTo(Optional.ofNullable(bound));
        assertThat(proofs.contains("its station alone")).isEqualTo(bound != null);
    }

    /** In the loop, b is restarted full and empty in turn, so each of its switches ends or begins a stay. */
    @ParameterizedTest
    @CsvSource({"'urgent switch back : N -> M keep a, c', false", "'', true"})
    void aLoopOfUrgentSwitchesCatchesAWaitThatLimitsWouldBound(String back, boolean holds) {
        Board board = compare("""
                module Cell(full) { input condition offered  input event taken  output condition offers = done
                  place empty = 1 - full, done = full  transition load : empty[2, inf] -> done when offered  transition give : done -> empty on taken }
                module Feed { output condition offers = full  place filling = 1, full  transition fill : filling[1, 1] -> full }
                module Sink { input condition offered  output event took = load  place early = 1, idle, served
                  transition wake : early[1, 1] -> idle  transition load : idle[3, inf] -> served when offered  property claim : idle leads to served }
                configuration M { instance a : Feed  instance b : Cell(0)  instance c : Sink
                  connect a.offers -> b.offered  connect b.offers -> c.offered  connect c.took -> b.taken }
                configuration N extends M { instance b : Cell(1) }
                initial M
                urgent switch there : M -> N when c.idle and a.full and b.empty keep a, c
                %s
                """.formatted(back));

        assertThat(LadderRuns.proofOf(board, "c.claim").isPresent()).isEqualTo(holds);
    }

    @Test
    void anUrgentSwitchBetweenModesThatLookAlikeCatchesNoWait() {
        compare("""
                module Timer { place busy = 1, done  transition finish : busy[3, 4] -> done  transition again : done[1, 1] -> busy
                  property claim : busy leads to done }
                module Lamp { place dark = 1, lit  transition light : dark[2, 2] -> lit }
                configuration M { instance timer : Timer  instance lamp : Lamp }
                configuration N extends M { }
                initial M
                urgent switch there : M -> N when lamp.lit keep all
                """);

        assertThat(proofs.count("its station alone")).isEqualTo(2);
    }

    @Test
    void eachOfTwoMirroredModesHasItsBound() {
        compare("""
                module Cell(time) { output condition ready = done  input event taken
                  place busy = 1, done  transition finish : busy[time, time] -> done  transition give : done -> busy on taken }
                module Sink { input condition left, right  output event took = load  place idle = 1
                  transition load : idle -> idle when left and right  property takt : load leads to load }
                constant LEFT = 2  constant RIGHT = 5
                mode Side = One, Other(LEFT = 5, RIGHT = 2)
                configuration M[Side] { instance l : Cell(LEFT)  instance r : Cell(RIGHT)  instance sink : Sink
                  connect l.ready -> sink.left  connect r.ready -> sink.right  connect sink.took -> l.taken, r.taken
                  property both : not (l.done and r.done) leads to l.done and r.done }
                switch turn : any Side -> any Side
                """);

        assertThat(proofs.count("its stations alone")).isEqualTo(2);
    }

    @Test
    void onChainsNoBoundIsTooLowAndManyAreExact() {
        compareEach(60, RandomChains::text);
        assertThat(proofs.count(WaitComparison.EXACT)).as("%s", proofs).isGreaterThan(proofs.count("bounded") / 10);
    }

    @Test
    void atArbitersThatGrantInAnyOrderNoBoundIsTooLow() {
        compareEach(30, RandomArbiters::text);
        assertThat(proofs.count(GrowingSlice.WITH_TURNS)).as("%s", proofs).isGreaterThan(proofs.count("bounded") / 10);
    }

    @Test
    void onOtherLinesNoBoundIsTooLow() {
        compareEach(8, RandomTangledLines::text);
        compareEach(8, RandomStationLines::text);
        compareEach(8, RandomOperatedLines::text);
        assertThat(proofs.count("bounded")).isPositive();
    }

    private void compareEach(int usualCount, LongFunction<String> texts) {
        comparison.compareEach(usualCount, texts);
    }

    private Board compare(String text) {
        return comparison.compare(text);
    }
}
