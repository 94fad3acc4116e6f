package org.reachline.walk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.reachline.decide.Board;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Resources;
import org.reachline.decide.Ruling;
import org.reachline.model.Claim;
import org.reachline.model.Location;
import org.reachline.model.Property;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.property.PlainVerdicts;
import org.reachline.testing.CyclingLines;
import org.reachline.testing.PlainExplorer;
import org.reachline.testing.RandomClaims;

/** Holds what walks post against the plain definitions, on random models and claims with every feature. */
class RandomWalkVerdictsTest {
    private final Multiset<String> real = TreeMultiset.create();
    private final Multiset<String> found = TreeMultiset.create();

    @Test
    void walksReportNothingThatTheDefinitionsDenyAndFindMostOfWhatFails() {
        long first = Long.getLong("reachline.firstSeed", 0);
        for (long seed = first; seed < first + Integer.getInteger("reachline.seeds", 100); seed++) {
            compare(RandomClaims.task(seed), seed);
            compare(CyclingLines.task(seed), seed);
        }
        for (String kind : List.of("INVARIANT", "DEADLOCK", "STANDSTILL", "LeadsTo", "Holds", "value", "least")) {
            assertThat(found.count(kind))
                    .as("%s of %s among %s", kind, found, real)
                    .isGreaterThan(real.count(kind) / 2);
        }
    }

    private void compare(Task task, long seed) {
        List<Property> properties = task.claims().stream()
                .map(claim -> new Property("p", claim, Location.NONE))
                .toList();
        Board board = new Board(new ModelQuestions(new ParsedModel(task.model(), properties)));
        new WalkDecider(seed, 1_000, 10_000).decide(board, Resources.of(1, 1 << 28));

        List<Verdict> verdicts = PlainVerdicts.of(task);
        for (int index = 0; index < verdicts.size(); index++) {
            compareProperty(board, index, verdicts.get(index), "seed " + seed + ", claim " + index);
        }
        List<Goal> goals = PlainExplorer.explore(new Task(task.model(), task.entries(), true)).witnesses().stream()
                .map(Witness::goal)
                .toList();
        for (Question question : board.questions().all()) {
            Goal goal = switch (question) {
                case Question.InvariantHolds(int where, int index) -> new Goal(Goal.Kind.INVARIANT, where, index);
                case Question.NoDeadlock(int where) -> new Goal(Goal.Kind.DEADLOCK, where, 0);
                case Question.NoStandstill(int where) -> new Goal(Goal.Kind.STANDSTILL, where, 0);
                default -> null;
            };
            if (goal != null) {
                boolean failed = board.ruling(question).isPresent();
                assertThat(!failed || goals.contains(goal))
                        .as("seed %d, %s", seed, goal)
                        .isTrue();
                count(goal.kind().name(), goals.contains(goal), failed);
            }
        }
    }

    private void compareProperty(Board board, int index, Verdict verdict, String title) {
        Claim claim = board.questions().claim(index);
        Ruling ruling = board.ruling(new Question.PropertyHolds(index)).orElse(null);
        if (ruling != null) {
            assertThat(ruling instanceof Ruling.Passed).as(title).isEqualTo(verdict.holds());
        }
        count(claim.getClass().getSimpleName(), !verdict.holds(), ruling instanceof Ruling.Failed);
        if (board.ruling(new Question.NeverTriggered(index)).isPresent()) {
            assertThat(verdict.vacuous()).as(title).isFalse();
        }
        compareExtreme("value", verdict.exactValue(), board.largestSeen(index), 1, title);
        compareExtreme("least", verdict.least(), board.smallestSeen(index), -1, title);
    }

    private void compareExtreme(String kind, BigInteger exact, OptionalLong seen, int direction, String title) {
        if (exact != null && seen.isPresent()) {
            assertThat(direction * seen.getAsLong()).as(title).isLessThanOrEqualTo(direction * exact.longValue());
            count(kind, true, seen.getAsLong() == exact.longValue());
        }
    }

    private void count(String kind, boolean isReal, boolean isFound) {
        real.add(kind, isReal ? 1 : 0);
        found.add(kind, isFound ? 1 : 0);
    }
}
