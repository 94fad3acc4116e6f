package org.reachline.semantics.warning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.ExtremeModels;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

final class JamTest {
    /** The second of four stations breaks for good after its fifth part. A lamp blinks, and an oven takes its time. */
    private static final String TEXT = """
            module Station(parts) {
              input condition offered  input event taken  output condition ready = full  output event take = load
              place empty = 1, busy, full, left = parts
              transition load : empty -> busy when offered
              transition work : busy[2, 4] + left -> full
              transition give : full -> empty on taken
            }
            module Source { output condition ready = on_hand  place on_hand = 1 }
            module Sink { input condition offered  output event take = pick  place free = 1  transition pick : free -> free when offered }
            module Lamp { place lit = 1  transition blink : lit[1, inf] -> lit }
            module Oven { place hot = 1  transition cool : hot[1000000, inf] -> }
            configuration Line {
              instance source : Source  instance lamp : Lamp  instance oven : Oven
              instance a : Station(99)  instance b : Station(5)  instance c : Station(99)  instance d : Station(99)
              connect source.ready -> a.offered  connect a.ready -> b.offered  connect b.ready -> c.offered  connect c.ready -> d.offered
              connect b.take -> a.taken  connect c.take -> b.taken  connect d.take -> c.taken
              instance out : Sink  connect d.ready -> out.offered  connect out.take -> d.taken
            }
            """;

    private static final Model LINE = Models.parse(TEXT);

    @Test
    void stationsBeforeAndBehindAJamBlameTheOneThatBroke() {
        for (String station : List.of("a", "b", "d", "out")) {
            assertThat(causes(station))
                    .as(station)
                    .extracting(Standstill::instance)
                    .containsExactly("b");
        }
    }

    @Test
    void aButtonThatCanBePressedInEachMillisecondDoesNotMakeHealthyPartsLookJammed() {
        Model model = Models.parse("""
                module Press { output condition free = idle  place idle, stuck = 1  transition jam : idle[900, 900] -> stuck }
                module Belt { input condition free  place moving = 1, there
                  transition arrive : moving[500, 500] -> there  transition give : there -> moving when free }
                module Lamp { place off = 1  anytime transition test : off[0, 5000] -> off }
                configuration Line { instance press : Press  instance belt : Belt  instance lamp : Lamp  connect press.free -> belt.free }
                """);
        Interpreter interpreter = new Interpreter(model);

        assertThat(new Jams(interpreter)
                        .causes(
                                interpreter.initial(),
                                instance -> instance.path().equals("belt")))
                .extracting(Standstill::instance)
                .containsExactly("press");
    }

    @Test
    void aJamHasItsCauseBesideHundredsOfPartsThatKeepMoving() {
        Model busy = withLamps(300);

        assertThat(new Jams(new Interpreter(busy))
                        .causes(broken(busy, 0), instance -> instance.path().equals("b")))
                .extracting(Standstill::instance)
                .containsExactly("b");
    }

    @Test
    @KnownIssue(
            because = "the line is run from each last state, within one budget",
            failsWith = "the causes in a later state")
    void failuresThatEndInManyStatesOfABusyLineEachHaveTheirCause() {
        Model busy = withLamps(300);
        Jams jams = new Jams(new Interpreter(busy));

        for (int failure = 0; failure < 100; failure++) {
            assertThat(jams.causes(
                            broken(busy, failure), instance -> instance.path().equals("b")))
                    .as(failure == 0 ? "the first causes" : "the causes in a later state")
                    .isNotEmpty();
        }
    }

    @Test
    void whatStillMovesOrOnlyTakesLongIsNoJam() {
        assertThat(causes("lamp")).isEmpty();
        assertThat(causes("oven")).isEmpty();
    }

    @Test
    void eachOfManyFailuresOfALargeLineHasItsCause() {
        Model large = Models.parse(
                TEXT.replace("place hot = 1", "place hot = 1 " + ExtremeModels.repeat(30_000, "place spare#")));

        Jams jams = new Jams(new Interpreter(large));

        for (int failure = 0; failure < 200; failure++) {
            assertThat(jams.causes(State.declared(large, 0), _ -> true))
                    .extracting(Standstill::instance)
                    .as(failure == 0 ? "the first causes" : "the causes of a later failure")
                    .contains("b");
        }
    }

    private static Model withLamps(int count) {
        return Models.parse(TEXT.replace("instance lamp : Lamp", ExtremeModels.repeat(count, "instance lamp# : Lamp")));
    }

    /** Returns one of many states in which the second station has broken. */
    private static State broken(Model line, int variant) {
        List<String> places = line.configurations().getFirst().places().stream()
                .map(place -> place.name())
                .toList();
        State state = State.declared(line, 0);
        Map.of("b.empty", 0, "b.busy", 1, "b.left", 0, "d.left", 1 + variant)
                .forEach((place, tokens) -> state.marking()[places.indexOf(place)] = tokens);
        return state;
    }

    private static List<Standstill> causes(String path) {
        return new Jams(new Interpreter(LINE))
                .causes(State.declared(LINE, 0), instance -> instance.path().equals(path));
    }
}
