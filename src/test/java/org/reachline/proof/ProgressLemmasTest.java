package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.decide.Board;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.proof.ProofComparison.Outcome;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** Tests the lemmas on progress along a line with buffers, and on switches that open once it has run out. */
class ProgressLemmasTest {
    /** Each station is a module of its own here, so that a test can edit one by replacing text. */
    private static final String MODULES = """
            module Buffer(size) { input event put, take  output condition free = room  output condition ready = stock
              place stock, room = size, held
              transition add : room -> stock on put  transition hand_out : stock -> room on take }
            module Feeder { input condition free, stop  output event gave = feed  place waiting = 1
              transition feed : waiting[1, inf] -> waiting when free and not stop }
            module Mill { input condition ready, free  output event took = start  output event gave = give  place idle = 1, busy, done
              transition start : idle -> busy when ready  transition finish : busy[2, inf] -> done
              transition give : done -> idle when free }
            module Packer { input condition ready  output event took = pick  place empty = 1, full, jammed
              transition pick : empty -> full when ready  transition pack : full[1, inf] -> empty }
            module Button { output condition pressed = down  place up = 1, down
              anytime transition press : up[1, inf] -> down  anytime transition release : down -> up  fair release }
            module Lamp { place lit = 1  transition blink : lit[1, inf] -> lit }
            configuration Run {
              instance button : Button  instance feeder : Feeder  instance b[0..MILLS] : Buffer(SIZE)
              instance mill[1..MILLS] : Mill  instance packer : Packer
              connect button.pressed -> feeder.stop  connect b[0].free -> feeder.free  connect feeder.gave -> b[0].put
              for k in 1..MILLS {
                connect b[k - 1].ready -> mill[k].ready  connect mill[k].took -> b[k - 1].take
                connect b[k].free -> mill[k].free  connect mill[k].gave -> b[k].put
              }
              connect b[MILLS].ready -> packer.ready  connect packer.took -> b[MILLS].take
              property feeds : live feeder.feed  property packs : live packer.pack
            }
            configuration Off { instance lamp : Lamp }
            initial Run
            switch off : Run -> Off
              when button.down and packer.empty and (all k in 0..MILLS : not b[k].stock) and (all k in 1..MILLS : mill[k].idle)
            switch again : Off -> Run
            property delivers : mill[1].done leads to mill[1].idle
            property stops : AG EF in Off
            """;

    private static final String PACK = "transition pack : full[1, inf] -> empty";
    private static final String HAND_OUT = "transition hand_out : stock -> room on take";

    /** A buffer that the second mode lacks. Its condition holds without any tokens. */
    private static final String BYPASS = """
            module Store { input event put  output condition free = not blocked and stock < 3  output condition ready = stock
              place stock, room = 3, blocked  transition add : room -> stock on put
              transition block : 3 * stock[9, inf] -> blocked  transition clear : blocked[1, inf] -> 3 * room }
            module Feeder { input condition free  output event gave = give  place idle = 1
              transition give : idle[1, inf] -> idle when free }
            module Press { input condition go  place idle = 1  transition stroke : idle[2, inf] -> idle when go }
            module Lamp { place lit = 1  transition blink : lit[1, inf] -> lit }
            configuration Full { instance store : Store  instance feeder : Feeder  instance press : Press  instance lamp : Lamp
              connect store.free -> feeder.free  connect feeder.gave -> store.put  connect store.ready -> press.go }
            configuration Bypass extends Full { remove store }
            initial Full
            switch bypass : Full -> Bypass keep all
            """;

    private static String line(int mills, int size) {
        return "constant MILLS = %d\nconstant SIZE = %d\n".formatted(mills, size) + MODULES;
    }

    private static ParsedModel parse(String text) {
        return ModelReader.parse(Models.sources(text));
    }

    @Test
    void aLineThatIsTooLongToSearchWholeIsProvedOnSlices() {
        Board board =
                LadderRuns.climb(line(6, 20).replace(PACK, "anytime " + PACK + "  fair pack") + "allow no_standstill");

        for (String name : new String[] {"feeds", "packs", "delivers", "stops"}) {
            assertThat(LadderRuns.proofOf(board, name).orElseThrow().provedBy()).startsWith("its station");
        }
    }

    /** An edit of the short line that makes one of its claims false. */
    record Flaw(String what, String claim, String original, String edited) {
        @Override
        public String toString() {
            return what;
        }
    }

    private static Flaw inPacker(String what, String claim, String more) {
        return new Flaw(what, claim, PACK, PACK + "  " + more);
    }

    static Stream<Flaw> flaws() {
        return Stream.of(
                inPacker("a jam without a repair", "stops", "anytime transition jam : full -> jammed  rare jam"),
                inPacker(
                        "a repair that need not come",
                        "delivers",
                        "anytime transition jam : full -> jammed  rare jam  anytime transition mend : jammed -> empty"),
                inPacker(
                        "an operator who undoes the work",
                        "delivers",
                        "anytime transition redo : full[1, inf] -> full"),
                inPacker(
                        "a rare step that always comes first",
                        "stops",
                        "transition redo : full[0, 0] -> jammed  rare redo"),
                new Flaw(
                        "a rare step whose rival has another guard",
                        "stops",
                        PACK,
                        PACK + " when ready  transition redo : full[1, inf] -> full  rare redo"),
                new Flaw(
                        "a rare step whose rival comes later",
                        "stops",
                        PACK,
                        "transition pack : full[2, inf] -> empty  transition redo : full[1, inf] -> full  rare redo"),
                new Flaw(
                        "a buffer that jams only when it is full",
                        "feeds",
                        HAND_OUT,
                        HAND_OUT + "  anytime transition choke : 3 * stock -> held"),
                new Flaw("a last part that is never taken", "stops", "ready = stock", "ready = stock >= 2"),
                new Flaw(
                        "a stop button that the feeder ignores",
                        "stops",
                        "and not stop }",
                        "\n" + "transition sneak : waiting[1, inf] -> waiting when stop and not free }"),
                new Flaw(
                        "an urgent switch that comes before the line has run out",
                        "stops",
                        "switch again",
                        "configuration Trip { instance lamp : Lamp }\n"
                                + "urgent switch trip : Run -> Trip when button.down\nswitch again"));
    }

    @ParameterizedTest
    @MethodSource("flaws")
    void aFlawInOneStationLeavesEachLemmaTrueAndItsClaimUnproved(Flaw flaw) {
        String text = line(1, 3).replace(flaw.original, flaw.edited);

        new LemmaComparison().compare(parse(text), flaw.what);
        assertThat(new ProofComparison().outcomeOf(flaw.claim, text)).isEqualTo(Outcome.FALSE);
    }

    @Test
    void onRandomLinesEachLemmaHoldsInEachStateOfItsRegion() {
        LemmaComparison lemmas = new LemmaComparison();
        long first = Long.getLong("reachline.firstSeed", 1);
        for (long seed = first; seed < first + Integer.getInteger("reachline.seeds", 20); seed++) {
            String text = RandomBufferedLines.text(seed);
            lemmas.compare(parse(text), "seed " + seed + "\n" + text);
        }

        assertThat(lemmas.checked.elementSet()).containsExactly("all paths", "some path", "switch opens");
    }

    @Test
    @KnownIssue(
            because = "where a mode lacks a station, its interface and its exact copy disagree on a condition",
            failsWith = "by Optional[Passed[provedBy=its station and the neighbours")
    void aBufferThatAModeLacksProvesNothingThere() {
        String claims = "property claim : live press.stroke\nproperty waits : press.idle leads to press.stroke";

        assertThat(new ProofComparison().outcomeOf("claim", BYPASS + claims)).isEqualTo(Outcome.FALSE);
    }
}
