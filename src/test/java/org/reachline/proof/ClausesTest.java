package org.reachline.proof;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Formula;
import org.reachline.model.language.ModelReader;
import org.reachline.proof.line.StationLine;
import org.reachline.testing.Dice;
import org.reachline.testing.Models;

/** The seeds are chosen by the options {@code reachline.firstSeed} and {@code reachline.seeds}. */
class ClausesTest {
    private static final int STATIONS = 5;

    private static Formula formula(Dice dice, int depth) {
        if (depth == 0 || dice.chance(0.15)) {
            Formula.Sum places = new Formula.Sum(
                    Stream.generate(() -> dice.between(0, 2 * STATIONS - 1))
                            .limit(dice.of(List.of(1, 1, 4, 7)))
                            .toList(),
                    dice.of(List.of(0, 0, 0, 1)));
            Formula.Sum other = new Formula.Sum(dice.chance(0.15) ? List.of(0) : List.of(), dice.between(0, 3));
            Formula.Relation relation = dice.of(List.of(Formula.Relation.values()));
            Formula test = dice.chance(0.7)
                    ? new Formula.Comparison(places, relation, other)
                    : new Formula.Comparison(other, relation, places);
            return dice.chance(0.3) ? new Formula.Not(test) : test;
        }
        List<Formula> operands = Stream.generate(() -> formula(dice, depth - 1))
                .limit(dice.between(1, 4))
                .toList();
        Formula joined = dice.chance(0.5) ? new Formula.And(operands) : new Formula.Or(operands);
        return dice.chance(0.25) ? new Formula.Not(joined) : joined;
    }

    @Test
    void theClausesOfAConditionHoldInJustTheMarkingsInWhichItDoes() {
        StationLine line = new StationLine(ModelReader.read(Models.sources("""
                module Tray { place bare = 2, laden  transition fill : bare[1, 2] -> laden  transition clear : laden[1, 2] -> bare }
                configuration Line { instance tray[1..%d] : Tray }
                """.formatted(STATIONS))));
        int shares = 0;
        for (long seed = 0; seed < 6_000; seed++) {
            Dice dice = new Dice(seed);
            Formula formula = formula(dice, dice.between(0, 3));
            Formula whole = line.condition(0, formula).whole();
            List<SafetyDuty.Always> clauses = Clauses.of(line, 0, formula);
            List<Formula> parts =
                    clauses.stream().map(clause -> clause.condition().whole()).toList();
            shares += clauses.stream().anyMatch(SafetyDuty.Always::isShare) ? 1 : 0;
            for (int turn = 0; turn < 40; turn++) {
                double marked = dice.of(List.of(0.1, 0.3, 0.7));
                int[] tokens = IntStream.generate(() -> dice.chance(marked) ? dice.between(1, 2) : 0)
                        .limit(2 * STATIONS)
                        .toArray();

                assertThat(new Formula.And(parts).holds(tokens))
                        .as("seed %d", seed)
                        .isEqualTo(whole.holds(tokens));
            }
        }
        assertThat(shares).isGreaterThan(100);
    }

    /** Returns users of a lock, of which some may be faulty, with requirements that each name all of them. */
    private static String sharing(Dice dice, int users, double faulty) {
        int keys = dice.between(1, 2);
        String instances = IntStream.rangeClosed(1, users)
                .mapToObj(user -> "instance user[%d] : User(%d + SLOWER, %d)\n"
                        .formatted(user, dice.between(1, 2), dice.chance(faulty) ? dice.between(1, 3) : 0))
                .collect(Collectors.joining());
        return """
                type All = 1..%d
                constant SLOWER = 0
                module Lock { input condition asks[All]  place free = %d
                  for k in All { output condition grants[k] = held[k]  place held[k]
                    transition give[k] : free -> held[k] when asks[k] and not held[k]
                    transition back[k] : held[k] -> free when not asks[k] } }
                module User(time, fault) { input condition granted  output condition asks = waiting or using
                  place idle = 1, waiting, using, stain
                  transition ask : idle[1, inf] -> waiting
                  transition use : waiting -> using when granted
                  if fault == 1 { transition barge : waiting[2, 2] -> using }
                  if fault == 2 { transition give_up : waiting[1, 1] -> idle }
                  transition leave : using[time, time] -> idle
                  if fault == 3 { transition spill : using[time, time] -> idle + stain when not stain } }
                mode Pace = Quick, Slow(SLOWER = 1)
                configuration Line[Pace] { instance lock : Lock
                  %s
                  for k in All { connect user[k].asks -> lock.asks[k]  connect lock.grants[k] -> user[k].granted }
                  invariant few : sum k in All : user[k].using %s
                  invariant held : all k in All : user[k].using implies lock.held[k]
                  invariant clean : (all k in All : user[k].idle) implies all k in All : not user[k].stain
                  invariant taken : (any k in All : user[k].using) implies lock.free < %d
                  invariant apart : not (all k in All : user[k].using) }
                switch pace : Quick <-> Slow when all k in %d..%1$d : user[k].idle keep all
                """.formatted(
                        users,
                        keys,
                        instances,
                        dice.chance(faulty) ? dice.of("<= 1", "< 2", "== 0", "<= 2", "!= 2") : "<= " + keys,
                        keys,
                        dice.chance(faulty) ? 2 : 1);
    }

    @Test
    void onLinesWhoseRequirementsNameAllStationsAllThatIsProvedHolds() {
        ProofComparison ladder = new ProofComparison();
        long first = Long.getLong("reachline.firstSeed", 0);
        for (long seed = first; seed < first + Integer.getInteger("reachline.seeds", 16); seed++) {
            Dice dice = new Dice(seed);
            ladder.compare(sharing(dice, dice.between(3, 4), 0.25), "seed " + seed);
        }

        assertThat(ladder.proved.count("InvariantHolds")).isEqualTo(ladder.holding.count("InvariantHolds"));
        assertThat(ladder.failing.elementSet()).contains("InvariantHolds", "NoKeepLoss");
    }

    @Test
    void aSumOverManyUsersOfALockIsProvedOnAFewOfThemAtATime() {
        String users = IntStream.rangeClosed(1, 14)
                .mapToObj(user -> "instance user[%d] : User(%d)\n".formatted(user, 900 + 137 * user))
                .collect(Collectors.joining());

        Board board = LadderRuns.climb("""
                module Lock { input condition asks[1..14]  place free = 1
                  for k in 1..14 { output condition grants[k] = held[k]  place held[k]
                    transition give[k] : free -> held[k] when asks[k]  transition back[k] : held[k] -> free when not asks[k] } }
                module User(time) { input condition granted  output condition asks = not idle  place idle = 1, waiting, using
                  transition ask : idle[time, 2 * time] -> waiting  transition use : waiting -> using when granted
                  transition leave : using[time, time + 300] -> idle }
                configuration Line { instance lock : Lock
                  %s
                  for k in 1..14 { connect user[k].asks -> lock.asks[k]  connect lock.grants[k] -> user[k].granted }
                  invariant one : sum k in 1..14 : user[k].using <= 1 }
                allow deadlock in Line
                allow no_standstill
                """.formatted(users));

        assertThat(board.ruling(new Question.InvariantHolds(0, 0)))
                .contains(new Ruling.Passed("its stations and the neighbours"));
    }
}
