package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.proof.LadderRuns.climb;
import static org.reachline.proof.LadderRuns.proofOf;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;

/** Each model has a false claim that a tempting shortcut would pass. Most have a twin that is true, and must be proved. */
class ProofTrapsTest {
    private static final String CYCLE = """
            module A {
              place idle = 1, busy
              transition go : idle[5, inf] -> busy
              transition done : busy[3, inf] -> idle
              property claim : %s
            }
            """;

    /** A cell in a station, with a belt that takes its parts. */
    private static final String STATION = """
            module Cell {
              output event out = done
              place idle = 1, busy, aside
              transition go : idle[5, inf] -> busy
              transition done : busy[3, 4] -> idle
              %s
            }
            module Lamp { place lit = 1 }
            module Station {
              output event out = c.out
              instance c : Cell
              instance lamp : Lamp
            }
            module Belt {
              input event part
              place empty = 1, loaded, a, b
              transition take : empty -> loaded on part
              transition leave : loaded[1, inf] -> empty
            }
            configuration M {
              instance s : Station
              instance belt : Belt
              connect s.out -> belt.part
              property claim : %s
            }
            """;

    @ParameterizedTest
    @CsvSource({"within 8, true", "within 7, false", "after 8, true", "after 9, false"})
    void aStepThatLeadsToItselfMeasuresItsCycle(String bound, boolean holds) {
        Board board = climb(CYCLE.formatted("done leads to done " + bound) + "configuration M { instance a : A }");
        assertThat(proofOf(board, "a.claim").isPresent()).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"fresh, false", "'fresh[1, inf]', true"})
    void aSwitchThatRestartsAnotherStationCanRepeatItsFirstStepInNoTime(String arc, boolean holds) {
        Board board = climb(CYCLE.formatted("busy leads to idle within 3") + """
                module B { place fresh = 1, ready  transition init : %s -> ready }
                configuration M { instance a : A  instance b : B }
                switch again : M -> M when b.ready keep a
                """.formatted(arc));
        assertThat(proofOf(board, "a.claim").isPresent()).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"urgent, false", "'', true"})
    void aWaitCanBeCaughtInALoopOfUrgentSwitches(String kind, boolean holds) {
        Board board = climb(CYCLE.formatted("busy leads to idle within 3") + """
                configuration M { instance a : A }
                %s switch again : M -> M when a.busy keep a
                """.formatted(kind));
        assertThat(proofOf(board, "a.claim").isPresent()).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"21, true", "20, false"})
    void anInterfacesEarlyEdgeIsNotDueBeforeItsLateOne(int limit, boolean holds) {
        Board board =
                climb(STATION.formatted("""
                place delayed
                transition detour : busy[3, 4] -> aside
                transition back : aside[9, inf] -> delayed
                transition late : delayed[3, 4] -> idle
                output event other = late
                """, "belt.leave leads to belt.loaded or s.c.delayed within " + (limit - 4)));
        assertThat(proofOf(board, "claim").isPresent()).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"anytime transition clear : aside -> idle, true", "'', false"})
    void aJamThatNobodyClearsIsNoFaultThatAPathCanRefuse(String clear, boolean holds) {
        Board board = climb(STATION.formatted("anytime transition jam : busy -> aside\n" + clear, "live belt.leave"));
        assertThat(proofOf(board, "claim").isPresent()).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"'[1, 2]', true", "'[3, 4]', false"})
    void aPathChoosesOnlyAmongTransitionsThatFallDueTogether(String window, boolean holds) {
        Board board = climb("""
                module M {
                  place p = 1, q
                  transition stay : p[1, 2] -> p
                  transition leave : p%s -> q
                  transition back : q[1, 1] -> p
                  property claim : live leave
                }
                configuration C { instance m : M }
                """.formatted(window));
        assertThat(proofOf(board, "m.claim").isPresent()).isEqualTo(holds);
    }

    @Test
    void aDeadlineForcesNothingWhileAnotherStationCanStopTime() {
        Board board = climb(CYCLE.formatted("live done") + """
                module Spin { place a = 1, b  transition enter : a[20, inf] -> b  transition spin : b -> b }
                configuration M { instance a : A  instance spin : Spin }
                """);
        assertThat(proofOf(board, "a.claim")).isEmpty();
        assertThat(board.ruling(new Question.NoTimeLock(0))).isEmpty();
    }

    @Test
    void aStationThatIsProvedAloneSaysNothingOfAnotherStationsEndlessCounter() {
        Board board = climb(CYCLE.formatted("live done") + """
                module Maker { place made  transition make : -> made }
                configuration M { instance a : A  instance maker : Maker }
                """);
        assertThat(proofOf(board, "a.claim")).isEmpty();
        assertThat(board.bounded(0).cardinality()).isEqualTo(2);
    }

    @Test
    void aForcedTransitionWithAnUnknownGuardMayStayOutOfItsStep() {
        Board board = climb("""
                module Source {
                  output event e = send
                  output condition open = a
                  place a = 1, b
                  transition send : a[2, 2] -> b
                  transition close : b[2, 2] -> a
                }
                module Gate { output condition ok = up  place up = 1, down  transition fall : up[9, inf] -> down }
                module Sink {
                  input required event e
                  input condition ok
                  place p = 1
                  transition take : p -> p when ok on e
                }
                configuration M {
                  instance source : Source  instance gate : Gate  instance sink : Sink
                  connect source.e -> sink.e
                  connect gate.ok -> sink.ok
                }
                """);
        Question lost = board.questions().all().stream()
                .filter(Question.NoLostEvent.class::isInstance)
                .findFirst()
                .orElseThrow();
        assertThat(board.ruling(lost)).containsInstanceOf(Ruling.Failed.class);
    }

    @ParameterizedTest
    @CsvSource({"10001, true", "10000, false"})
    void aGuessThatNoWalkBreaksIsNotTakenForGranted(int gap, boolean holds) {
        Board board = climb("""
                module Sender {
                  output event e = send
                  place count, p = 1
                  transition send : p[GAP, GAP + 100000] -> p
                }
                module Nest {
                  input event put
                  output condition busy = full
                  place empty = 1, full, crash
                  transition load : empty -> full on put
                  transition hit : full -> crash on put
                  transition unload : full[1, 10000] -> empty
                }
                module Lamp { place lit = 1 }
                module Station {
                  input event put
                  output condition busy = nest.busy
                  instance nest : Nest
                  instance lamp : Lamp
                  connect put -> nest.put
                }
                module Reader { input condition busy  place a = 1, b, c, d  transition see : a -> b when busy }
                configuration M {
                  instance sender : Sender  instance s : Station  instance reader : Reader
                  connect sender.e -> s.put
                  connect s.busy -> reader.busy
                  property claim : AG not s.nest.crash
                }
                constant GAP = %d
                """.formatted(gap));
        assertThat(proofOf(board, "claim").isPresent()).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"fair clear rare jam, true", "fair clear, false", "rare jam, false"})
    void aWaitWithoutABoundEndsOnlyUnderBothOfItsLines(String lines, boolean holds) {
        Board board = climb(STATION.formatted(
                "anytime transition jam : busy -> aside  anytime transition clear : aside -> idle\n" + lines,
                "belt.empty leads to belt.loaded"));
        assertThat(proofOf(board, "claim").isPresent()).isEqualTo(holds);
    }

    @ParameterizedTest
    @CsvSource({"a.busy, true", "a.busy and a.idle, false"})
    void twoModesThatLeadOnlyToEachOtherAreNoWayHome(String guard, boolean holds) {
        Board board = climb(CYCLE.formatted("live done") + """
                configuration Home { instance a : A }
                configuration One extends Home {}
                configuration Two extends Home {}
                initial Home
                switch leave : Home -> One
                switch there : One -> Two
                switch back : Two -> One
                switch home : Two -> Home when %s
                property claim : AG EF in Home
                """.formatted(guard));
        assertThat(proofOf(board, "claim").isPresent()).isEqualTo(holds);
    }
}
