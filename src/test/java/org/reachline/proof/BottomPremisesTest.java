package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ModelReader;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;

/** The proofs from bottom components know no times. What others have proved from times must serve no mode or revision that only looks alike. */
class BottomPremisesTest {
    /** The watchdog trips if a stroke takes longer than 5. */
    private static final String WATCHED = """
            module M(time) { place tripped, a = 1, watch = 1  transition goal : a[time, time] -> a when not tripped
              transition rest : a[time, time] -> a when tripped
              transition feed : watch -> watch on goal  transition trip : watch[5, 5] -> tripped }
            """;

    /** The part is lost if it is given before 3. */
    private static final String HANDOVER = """
            module Giver(time) { output event gave = give  place has = 1, gone  transition give : has[time, time] -> gone }
            module Taker { input required event put  place busy = 1, idle, got
              transition finish : busy[3, 3] -> idle  transition take : idle -> got on put }
            module M(time) { instance giver : Giver(time)  instance taker : Taker  connect giver.gave -> taker.put }
            """;

    private static final String LIVE = "live m.goal";
    private static final String ARRIVES = "AG EF m.taker.got";
    private static final Ruling.Passed COUNTED = new Ruling.Passed("a count");

    private final Resources resources =
            new Resources(() -> 1, new MemoryAccount(new MemoryPool(1 << 28)), new MemoryStore());

    @Test
    void aTransitionThatIsIdleInOneModeMayFireInAnother() {
        assertThat(isProved(twoModes(WATCHED, 1, 2, LIVE), Lemmas.NONE, true)).isTrue();
        assertThat(isProved(twoModes(WATCHED, 1, 9, LIVE), Lemmas.NONE, true)).isFalse();
    }

    @Test
    void aStoredAnswerServesNoRevisionInWhichAnIdleTransitionFires() {
        assertThat(isProved(oneMode(WATCHED, 1, LIVE), Lemmas.NONE, true)).isTrue();
        assertThat(isProved(oneMode(WATCHED, 9, LIVE), Lemmas.NONE, true)).isFalse();
    }

    @Test
    void aStoredAnswerServesNoRevisionThatLacksItsLemma() {
        Board quick = oneMode(WATCHED, 1, LIVE);
        Lemmas neverTrips = Lemmas.NONE.withInvariant(
                0, new StationLine(quick.questions().model()).condition(0, Logic.not(Logic.marked(0))));

        assertThat(isProved(quick, neverTrips, false)).isTrue();
        assertThat(isProved(oneMode(WATCHED, 9, LIVE), Lemmas.NONE, false)).isFalse();
    }

    @Test
    void anEventThatOneModeKeepsMayBeLostInAnother() {
        Board both = twoModes(HANDOVER, 5, 6, ARRIVES);
        both.pass(eventIn(both, 0), COUNTED);
        both.pass(eventIn(both, 1), COUNTED);
        Board first = twoModes(HANDOVER, 5, 1, ARRIVES);
        first.pass(eventIn(first, 0), COUNTED);

        assertThat(isProved(both, Lemmas.NONE, false)).isTrue();
        assertThat(isProved(first, Lemmas.NONE, false)).isFalse();
        assertThat(first.ruling(eventIn(first, 1))).isEmpty();
    }

    @Test
    void anEventThatIsKnownToBeLostIsNotTakenAsKept() {
        Board kept = oneMode(HANDOVER, 5, ARRIVES);
        kept.pass(eventIn(kept, 0), COUNTED);
        Board lost = oneMode(HANDOVER, 1, ARRIVES);
        lost.fail(eventIn(lost, 0), Ruling.Failed.withoutTrace("a count", 0));

        assertThat(isProved(kept, Lemmas.NONE, false)).isTrue();
        assertThat(isProved(lost, Lemmas.NONE, false)).isFalse();
    }

    @Test
    void aModeThatLacksAStationGetsTheBoundsOfItsOwnPlaces() {
        Board board = boardOf("""
                module Lamp { place lit = 1 }
                module M { place heap, a = 1  transition goal : a[1, inf] -> a + heap }
                initial One
                configuration One { instance lamp : Lamp  instance m : M }
                configuration Two { instance m : M  property p : live m.goal }
                switch forth : One -> Two
                """);

        BottomComparison.prove(board, Lemmas.NONE, false, resources);

        assertThat(board.bounded(1).stream()).containsExactly(1);
    }

    private static Board oneMode(String modules, int time, String claim) {
        return boardOf(modules + "configuration One { instance m : M(%d)  property p : %s }".formatted(time, claim));
    }

    private static Board twoModes(String modules, int first, int second, String claim) {
        return boardOf(modules + """
                initial One
                configuration One { instance m : M(%d) }
                configuration Two { instance m : M(%d)  property p : %s }
                switch forth : One -> Two
                """.formatted(first, second, claim));
    }

    private static Board boardOf(String text) {
        return new Board(new ModelQuestions(ModelReader.parse(Models.sources(text))));
    }

    private static Question eventIn(Board board, int mode) {
        return new Question.NoLostEvent(
                board.questions().parsed().requiredEvents().get(mode));
    }

    private boolean isProved(Board board, Lemmas lemmas, boolean timed) {
        return BottomComparison.prove(board, lemmas, timed, resources)
                .ruling(new Question.PropertyHolds(0))
                .isPresent();
    }
}
