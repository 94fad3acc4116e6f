package org.reachline.proof;

import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.proof.cover.CoverQuery.NONE;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.model.Formula;
import org.reachline.model.State;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.Models;

/**
 * Holds the cover of every slice of a small line against the listed graph, whether or not the ladder would choose it. Whatever a real state shows
 * of the slice's stations, some marking of the cover must show too.
 */
class SliceCoversTest {
    private static final long BUDGET = 200_000;

    private int searches;

    /** A switch restarts the unit's timers. The watch runs on, and so tells how late the unit moves. The bell is heard in the unit alone. */
    private static String watchedUnit(String transitions) {
        return """
            module Work(d) { input condition permit  input event bell  output condition shown = halted
              place busy = 1, idle, halted  %s }
            module Lamp { place lit = 1 }
            module Unit(d) { input condition permit  input event bell  output condition shown = m.shown
              instance m : Work(d)  instance lamp : Lamp  connect permit -> m.permit  connect bell -> m.bell }
            module Watch { input condition shown  output condition permit = not seen_late  place early = 1, late, seen_early, seen_late
              transition pass : early[6, inf] -> late
              transition see : early -> seen_early when shown  transition see_late : late -> seen_late when shown }
            module Bell { output event rang = ring  place up = 1  anytime transition ring : up[1, inf] -> up }
            configuration A { instance unit : Unit(0)  instance watch : Watch  instance bell : Bell
              connect unit.shown -> watch.shown  connect watch.permit -> unit.permit  connect bell.rang -> unit.bell }
            configuration B extends A { instance unit : Unit(1) }
            initial A
            switch change : A <-> B keep all restarting changed clocks
            """.formatted(transitions);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "transition go : busy[2 + d, inf] -> halted when permit",
                "anytime transition fail : busy[0, 1] -> halted  transition finish : busy[2 + d, inf] -> idle",
                "transition finish : busy[7, inf] -> halted",
                "transition finish : busy[2, inf] -> halted  transition delay : busy -> busy on bell",
                "transition arm : busy -> idle on bell  transition trip : idle -> halted on bell"
            })
    void aSliceShowsHowLateAStationMovesAfterSwitchesAndQuietInputs(String transitions) {
        compare(watchedUnit(transitions));

        assertThat(searches).isPositive();
    }

    @Test
    void onRandomLinesEachSliceShowsEachRealStateEvenAfterAWrongGuess() {
        long first = Long.getLong("reachline.firstSeed", 0);
        int seeds = Integer.getInteger("reachline.seeds", 12);
        for (long seed = first; seed < first + seeds; seed++) {
            compare(RandomSharedLines.text(seed));
            compare(RandomTangledLines.text(seed));
        }

        assertThat(searches).isGreaterThan(10 * seeds);
    }

    private void compare(String text) {
        ParsedModel parsed = ModelReader.parse(Models.sources(text));
        StationLine line = new StationLine(parsed.model());
        ListedPaths paths = new ListedPaths(parsed, line);
        ModeCluster cluster = LemmaComparison.clusterOf(new Board(new ModelQuestions(parsed)), line);
        new AssumptionProofs(cluster, wrongGuess(cluster)).prove(Effort.LINE);
        for (long set = 1; set < 1L << line.stations().size(); set++) {
            Rung rung = cluster.rungs.rung("", new BitSet(), BitSet.valueOf(new long[] {set}), 1, BUDGET);
            Stream.of(rung, cluster.rungs.forProgress(rung, Effort.LEMMAS))
                    .filter(own -> !own.exact().equals(own.stations()))
                    .forEach(own -> compare(cluster, own, paths, text));
        }
    }

    /** Leaves out one of the proved values of each input. */
    private static Map<Cover.Port, Set<BitSet>> wrongGuess(ModeCluster cluster) {
        Map<Cover.Port, Set<BitSet>> guess = new HashMap<>();
        cluster.lemmas
                .arrivals()
                .forEach((input, values) -> guess.put(
                        new Cover.Port(input.station(), input.index()),
                        values.stream().skip(1).collect(toCollection(LinkedHashSet::new))));
        return guess;
    }

    private void compare(ModeCluster cluster, Rung rung, ListedPaths paths, String text) {
        CoverBuilder builder = cluster.newCover(rung, Reads.NOTHING);
        List<LineCondition> known = rung.stations().stream()
                .boxed()
                .flatMap(station -> conditionsOf(station, cluster))
                .filter(builder::knows)
                .toList();
        List<Sight> sights = sightsOf(paths, known);
        List<Integer> denials = sights.stream()
                .map(sight -> builder.fact(_ -> sight.condition.negated(), false))
                .toList();
        Cover cover = builder.build();
        List<SafetyQuery.Check> checks = IntStream.range(0, sights.size())
                .mapToObj(index ->
                        new SafetyQuery.Check(cover.modeOf(sights.get(index).mode), denials.get(index), NONE, NONE))
                .toList();
        cluster.ask(cover, new SafetyQuery(checks, new BitSet(), false, 1), rung)
                .ifPresent(doubts -> {
                    searches++;
                    assertThat(IntStream.range(0, sights.size())
                                    .filter(index -> !doubts.checks().get(index))
                                    .mapToObj(sights::get)
                                    .findFirst())
                            .as("a real state that %s lacks\n%s", rung, text)
                            .isEmpty();
                });
    }

    private static Stream<LineCondition> conditionsOf(int station, ModeCluster cluster) {
        return Stream.concat(
                cluster.boundaries.get(station).observedConditions().stream(),
                cluster.line.stations().get(station).places().stream()
                        .mapToObj(place -> new LineCondition.Part(StationGraph.only(station), Logic.marked(place))));
    }

    /** What some real state shows. */
    private record Sight(int mode, LineCondition condition) {}

    private static List<Sight> sightsOf(ListedPaths paths, List<LineCondition> known) {
        List<Formula> formulas = known.stream().map(LineCondition::whole).toList();
        Map<List<?>, Sight> sights = new HashMap<>();
        for (State state : paths.states()) {
            BitSet values = Logic.values(formulas, paths.tokensOf(state));
            sights.computeIfAbsent(
                    List.of(state.configuration(), values),
                    _ -> new Sight(state.configuration(), having(values, known)));
        }
        return List.copyOf(sights.values());
    }

    private static LineCondition having(BitSet values, List<LineCondition> conditions) {
        List<LineCondition> parts = new ArrayList<>();
        conditions.forEach(condition -> parts.add(values.get(parts.size()) ? condition : condition.negated()));
        return new LineCondition.Junction(true, parts);
    }
}
