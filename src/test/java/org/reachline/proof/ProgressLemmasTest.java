package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.decide.Board;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Task;
import org.reachline.proof.ProofComparison.Outcome;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.Models;

/** Tests the lemmas on progress along a line with buffers, and on switches that open once it has run out. */
class ProgressLemmasTest {
    /** The {@code fair} and {@code rare} lines count only since it has a {@code leads to}. */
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
            }
            configuration Off { instance lamp : Lamp }
            initial Run
            switch off : Run -> Off
              when button.down and packer.empty and (all k in 0..MILLS : not b[k].stock) and (all k in 1..MILLS : mill[k].idle)
            switch again : Off -> Run
            property cycles : packer.full leads to packer.empty
            """;

    private static final String STOPS = "AG EF in Off";
    private static final String DELIVERS = "mill[1].done leads to mill[1].idle";
    private static final String AGAIN = "switch again";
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
        String text = line(6, 20)
                .replace(PACK, "anytime " + PACK + "  fair pack")
                .replace(
                        "configuration Run {",
                        "configuration Run { property feeds : live feeder.feed  property packs : live packer.pack");

        Board board = LadderRuns.climb(
                text + "property stops : %s\nproperty delivers : %s\nallow no_standstill".formatted(STOPS, DELIVERS));

        assertThat(List.of("feeds", "packs", "delivers"))
                .map(name -> LadderRuns.proofOf(board, name).orElseThrow().provedBy())
                .containsOnly("its station and the neighbours");
        assertThat(LadderRuns.proofOf(board, "stops")).isPresent();
    }

    /**
     * A change to the short line, with a claim that is then false.
     *
     * @param edits each text is followed by what replaces it
     */
    record Flaw(String what, String claim, List<String> edits) {
        Flaw(String what, String claim, String... edits) {
            this(what, claim, List.of(edits));
        }

        String text() {
            String text = line(1, 3) + "property claim : " + claim;
            for (int index = 0; index < edits.size(); index += 2) {
                assertThat(text).contains(edits.get(index));
                text = text.replace(edits.get(index), edits.get(index + 1));
            }
            return text;
        }

        @Override
        public String toString() {
            return what;
        }
    }

    static Stream<Flaw> flaws() {
        String jam = PACK + "  anytime transition jam : full -> jammed  rare jam";
        String redo = "  transition redo : full[1, inf] -> full  rare redo";
        String neverPacks = "transition pack : full[1, inf] -> full";
        String trip = "configuration Trip { instance lamp : Lamp }\n";
        return Stream.of(
                new Flaw("a jam without a repair", STOPS, PACK, jam),
                new Flaw(
                        "a repair that need not come",
                        DELIVERS,
                        PACK,
                        jam + "  anytime transition mend : jammed -> empty"),
                new Flaw("a time lock", STOPS, PACK, jam + "  transition spin : jammed -> jammed"),
                new Flaw(
                        "a buffer that jams only when it is full",
                        "AG (in Run implies EF b[0].stock < 3)",
                        HAND_OUT,
                        HAND_OUT.replace("on take", "when not held on take")
                                + "  anytime transition choke : 3 * stock -> 3 * stock + held when not held"),
                new Flaw("a last part that is never taken", STOPS, "ready = stock", "ready = stock >= 2"),
                new Flaw("a rare step whose rival has a guard", STOPS, PACK, PACK + " when jammed" + redo),
                new Flaw("a rare step whose rival comes later", STOPS, PACK, PACK.replace('1', '2') + redo),
                new Flaw("a rare step whose rival is rare", STOPS, PACK, neverPacks + "  rare pack" + redo),
                new Flaw("a rare step whose rival is a fault", STOPS, PACK, "anytime " + neverPacks + redo),
                new Flaw("a step that is rare and fair", STOPS, PACK, neverPacks + redo + "  fair redo"),
                new Flaw(
                        "a fair step that only a fault forces",
                        STOPS,
                        PACK,
                        "anytime " + neverPacks
                                + "  rare pack  place bell = 1  transition ring : bell -> bell on pack  fair ring"),
                new Flaw(
                        "a path that leaves the states before its goal",
                        "AG (in Run implies E[b[1].stock U packer.full])"),
                new Flaw("a switch that opens to somewhere else", "EF in Trip", AGAIN, trip + AGAIN),
                new Flaw(
                        "a mode without that switch",
                        STOPS,
                        AGAIN,
                        "configuration Hold extends Run {}\nswitch hold : Run -> Hold keep all\n" + AGAIN),
                new Flaw(
                        "an urgent switch that comes before the line has run out",
                        "AG (in Run implies EF in Off)",
                        AGAIN,
                        trip + "urgent switch trip : Run -> Trip when button.down\n" + AGAIN),
                new Flaw(
                        "a switch that restarts one station again and again",
                        DELIVERS,
                        "pick : empty",
                        "pick : empty[2, inf]",
                        AGAIN,
                        "switch restart : Run -> Run keep button, feeder, mill[1], b[0], b[1]\n" + AGAIN),
                new Flaw(
                        "a switch that restarts the line again and again",
                        "packer.empty leads to packer.full",
                        " and not stop",
                        "",
                        "Run -> Off",
                        "Run -> Run",
                        AGAIN,
                        "switch reset : Run -> Run when b[0].stock and not b[1].stock\n" + AGAIN));
    }

    @ParameterizedTest
    @MethodSource("flaws")
    void aFlawLeavesEachLemmaTrueAndItsClaimUnproved(Flaw flaw) {
        ParsedModel parsed = parse(flaw.text());

        new LemmaComparison(Effort.LARGE_LINE).compare(parsed, flaw.what);
        assertFalseAndUnproved(parsed);
    }

    /** Looks at the property {@code claim}, which climbs every rung. */
    private static void assertFalseAndUnproved(ParsedModel parsed) {
        List<Claim> claim = parsed.properties().stream()
                .filter(property -> property.name().equals("claim"))
                .map(Property::claim)
                .toList();
        assertThat(PlainVerdicts.of(Task.of(parsed.model()).withClaims(claim))
                        .getFirst()
                        .holds())
                .isFalse();
        assertThat(LadderRuns.proofOf(LadderRuns.climbWithoutRefuting(parsed), "claim"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "switch again : A -> A when timer.done keep timer, slow",
                "switch there : A -> B when timer.done keep slow\nswitch back : B -> A keep all restarting changed clocks"
            })
    void aSwitchRecursInNoTimeIfItKeepsItsTimerOrAnotherModeSkipsTheDelay(String switches) {
        assertFalseAndUnproved(parse("""
                module Timer(delay) { place busy = 1, done  transition finish : busy[delay, inf] -> done }
                configuration A { instance timer : Timer(1)  instance quick : Timer(0)  instance slow : Timer(3) }
                configuration B extends A { instance timer : Timer(0) }
                initial A
                property claim : slow.busy leads to slow.done within 3
                """ + switches));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "anytime transition fidget : hand -> hand  transition cool : hot[2, inf] -> cold",
                "anytime transition fidget : hand[1, inf] -> hand  anytime transition cool : hot[2, inf] -> cold",
                "transition spin : hand -> hand  transition cool : hot[2, inf] -> cold"
            })
    void stepsThatCanRepeatBesideARunningTimerReachNothing(String steps) {
        assertFalseAndUnproved(parse("""
                module Oven { place hand = 1, hot = 1, cold  %s }
                configuration A { instance oven : Oven }
                property claim : EF (oven.hot and oven.cold)
                """.formatted(steps)));
    }

    @ParameterizedTest
    @EnumSource(names = {"LARGE_LINE", "ALL"})
    void onRandomLinesEachLemmaHoldsInEachStateOfItsRegion(Effort effort) {
        LemmaComparison lemmas = new LemmaComparison(effort);
        long first = Long.getLong("reachline.firstSeed", 1);
        for (long seed = first; seed < first + Integer.getInteger("reachline.seeds", 21); seed++) {
            String text = RandomBufferedLines.text(seed);
            lemmas.compare(parse(text), "seed " + seed + "\n" + text);
        }

        assertThat(lemmas.checked.elementSet()).containsExactly("all paths", "some path", "switch opens");
    }

    @Test
    void aBufferThatAModeLacksProvesNothingThere() {
        String claims = "property claim : live press.stroke\nproperty waits : press.idle leads to press.stroke";

        assertThat(new ProofComparison().outcomeOf("claim", BYPASS + claims)).isEqualTo(Outcome.FALSE);
    }
}
