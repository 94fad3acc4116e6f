package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

/** Lines that are far too large to search whole. Their waits get the same bounds in any order of declarations, and however their modules are grouped. */
class RegroupedWaitsTest {
    private static final int ORDERS = 2;

    private static final String MODULES = """
            module Drive(time) { input event go  output condition rests = still  place still = 1, moving
              transition start : still -> moving on go  transition stop : moving[time, time + 400] -> still }
            module Steps(pause) { input condition offered, rests  input event taken  output event took = load
              output condition offers = done  output condition request = empty or busy
              place empty = 1, busy, done  transition load : empty -> busy when offered
              transition finish : busy -> done when rests  %1$s }
            module Basic(time, pause) { input condition offered  input event taken  output event took = load
              output condition offers = done  output condition request = empty or busy
              place empty = 1, busy, done  transition load : empty -> busy when offered
              transition finish : busy[time, time + 400] -> done  %1$s }
            module Composite(time, pause) { input condition offered  input event taken  output event took = steps.took
              output condition offers = steps.offers  output condition request = steps.request
              instance steps : Steps(pause)  instance drive : Drive(time)
              connect offered -> steps.offered  connect taken -> steps.taken  connect steps.took -> drive.go  connect drive.rests -> steps.rests }
            """;

    enum Grouping {
        BASIC,
        COMPOSITE,
        MIXED,
        FLAT;

        boolean isBasic(int station) {
            return this == BASIC || (this == MIXED && station % 3 == 0);
        }

        List<String> instances(int station, int pause) {
            int time = 1000 + 137 * (station * 7 % 11);
            return this == FLAT
                    ? List.of(
                            "instance s%d : Steps(%d)".formatted(station, pause),
                            "instance d%1$d : Drive(%2$d)  connect s%1$d.took -> d%1$d.go  connect d%1$d.rests -> s%1$d.rests"
                                    .formatted(station, time))
                    : List.of("instance s%d : %s(%d, %d)"
                            .formatted(station, isBasic(station) ? "Basic" : "Composite", time, pause));
        }

        String steps(int station) {
            return "s" + station + (this == FLAT || isBasic(station) ? "" : ".steps");
        }
    }

    /** The first part takes over 30 s, so the takt needs the limits on later stays. */
    @ParameterizedTest
    @EnumSource
    void theTaktOfAChainOfTwentyIsBounded(Grouping grouping) {
        List<String> instances = new ArrayList<>(List.of("instance feed : Feed", "instance sink : Sink"));
        IntStream.rangeClosed(1, 20).forEach(station -> instances.addAll(grouping.instances(station, 0)));
        String rest = each(
                        19,
                        station -> "connect s%d.offers -> s%d.offered  connect s%2$d.took -> s%1$d.taken"
                                .formatted(station, station + 1))
                + "connect feed.offers -> s1.offered  connect s20.offers -> sink.offered  connect sink.took -> s20.taken\n"
                + "property claim : sink.load leads to sink.load within 12000";

        assertBound(MODULES.formatted("transition unload : done -> empty on taken") + """
                        module Feed { output condition offers = stock  place stock = 1 }
                        module Sink { input condition offered  output event took = load  place idle = 1
                          transition load : idle[100, inf] -> idle when offered }
                        """, instances, rest, 9_959);
    }

    /** The bound is the sum of the other turns. */
    @ParameterizedTest
    @EnumSource
    void oneOfFourteenUsersGetsAnArbiterThatGoesRound(Grouping grouping) {
        assertServed(grouping, """
                transition give[k] : free + turn[k] -> owner[k] + turn[k mod 14 + 1] when request[k]
                transition skip[k] : turn[k] -> turn[k mod 14 + 1] when free and not request[k] and any j in 1..14 : request[j]
                """, 28_201);
    }

    /** The bound is thirteen times the longest turn. */
    @ParameterizedTest
    @EnumSource
    void oneOfFourteenUsersGetsAnArbiterThatGrantsInAnyOrder(Grouping grouping) {
        assertServed(grouping, "transition give[k] : free -> owner[k] when request[k]", 36_010);
    }

    private static void assertServed(Grouping grouping, String granting, long bound) {
        List<String> instances = new ArrayList<>(List.of("instance lock : Arbiter"));
        IntStream.rangeClosed(1, 14).forEach(user -> instances.addAll(grouping.instances(user, 100_000 + 311 * user)));

        assertBound(
                MODULES.formatted("transition rest : done[pause, pause + 90000] -> empty") + """
                        module Arbiter { input condition request[1..14]  place free = 1, turn[1] = 1, turn[2..14]
                          for k in 1..14 { output condition grant[k] = owner[k]  place owner[k]
                            transition back[k] : owner[k] -> free when not request[k]
                            %s } }
                        """.formatted(granting),
                instances,
                each(
                                14,
                                user ->
                                        "connect s%1$d.request -> lock.request[%1$d]  connect lock.grant[%1$d] -> s%1$d.offered"
                                                .formatted(user))
                        + "property claim : %1$s.empty leads to %1$s.load within 40000".formatted(grouping.steps(5)),
                bound);
    }

    private static String each(int count, IntFunction<String> line) {
        return String.join("\n", IntStream.rangeClosed(1, count).mapToObj(line).toList()) + "\n";
    }

    private static void assertBound(String modules, List<String> instances, String rest, long bound) {
        for (int seed = 0; seed < ORDERS; seed++) {
            Collections.shuffle(instances, new Random(seed));
            String text = modules + "configuration Line {\n" + String.join("\n", instances) + "\n" + rest + " }\n";
            Board board = new Board(new ModelQuestions(ModelReader.parse(Models.sources(text))));
            new Ladder().decide(board, Resources.of(1, 8 << 20));

            assertThat(LadderRuns.proofOf(board, "claim").map(Ruling.Passed::atMost))
                    .as(text)
                    .contains(bound);
        }
    }
}
