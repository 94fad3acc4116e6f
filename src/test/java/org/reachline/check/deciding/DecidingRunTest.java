package org.reachline.check.deciding;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.check.Answer;
import org.reachline.check.Source;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.explore.Assignment;
import org.reachline.explore.node.LocalExplorer;
import org.reachline.model.Move;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Estimate;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

class DecidingRunTest {
    private static final ModelQuestions PRESS = new ModelQuestions(ModelReader.parse(Models.sources("""
            module Press {
              place up = 1, down
              transition close : up[3, 4] -> down
              transition open : down[5, 6] -> up
              invariant single : up + down == 1
              invariant stays_up : up
            }
            configuration Day { instance press : Press }
            """)));

    private static final List<Assignment.Member> MEMBERS = List.of(new Assignment.Member(LocalExplorer.SELF, 1));
    private static final Question SINGLE = new Question.InvariantHolds(0, 0);
    private static final Question STAYS_UP = new Question.InvariantHolds(0, 1);

    /** The proofs use the invariants that they have passed themselves as lemmas, and no others. */
    @Test
    void aLaterAttemptStartsFromTheFailuresOfALostOneAndAddsItsPassesOnlyAtTheEnd() {
        Board lost = new Board(PRESS);
        lost.pass(SINGLE, new Ruling.Passed("by hand"));
        lost.fail(STAYS_UP, new Ruling.Failed("by hand", List.of(new Move.Fire(3, List.of(0)))));
        List<Question> openAtFirst = new ArrayList<>();
        DecidingRun run = runOf((board, _) -> openAtFirst.addAll(board.open()));
        run.takeDecisions(Decisions.of(lost));

        Decisions last = run.decide(PRESS);

        assertThat(openAtFirst).contains(SINGLE).doesNotContain(STAYS_UP);
        assertThat(last.rulings()).isEqualTo(Decisions.of(lost).rulings());
    }

    @Test
    void anOrderForFurtherWalksKeepsWhatIsKnownAndAddsTheirFailures() {
        Board known = new Board(PRESS);
        known.pass(SINGLE, new Ruling.Passed("by hand"));
        byte[] task = new WalkOrder(ModelBytes.of(PRESS.parsed()), 5, Decisions.of(known)).toBytes();
        CheckOptions walking =
                TaskSpec.walking(task, "", Estimate.UNKNOWN, true).options();

        Answer answer = new Deciders(Deciders.STANDARD, Store.NONE, new MemoryPool(1 << 28))
                .start(task, walking, MEMBERS, Runnable::run)
                .answer()
                .join();

        Board told = new Board(PRESS);
        requireNonNull(answer.decisions()).postTo(told);
        assertThat(Deciders.take(task)).isTrue();
        assertThat(told.ruling(SINGLE)).isEqualTo(known.ruling(SINGLE));
        assertThat(told.ruling(STAYS_UP)).containsInstanceOf(Ruling.Failed.class);
        assertThat(told.isOpen(new Question.NoDeadlock(0))).isTrue();
    }

    @Test
    void theTablesInADecidersOwnAccountsShowInTheProgressWhileTheyAreHeld() {
        List<Long> shownBytes = new ArrayList<>();
        AtomicReference<DecidingRun> run = new AtomicReference<>();
        run.set(runOf((_, resources) -> {
            try (MemoryAccount tables = resources.memory().newAccount()) {
                tables.take(1_000);
                shownBytes.add(run.get().progress().memoryBytes());
            }
            shownBytes.add(run.get().progress().memoryBytes());
        }));

        var _ = run.get().decide(PRESS);

        assertThat(shownBytes).containsExactly(1_000L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"PT0.2S, P1D", "P1D, PT0.2S"})
    void aRunThatMayGiveUpAnswersWithItsVerdictsOnceItFindsNoMoreOrHasHadItsTimeAndIsNotWhole(
            Duration least, Duration most) {
        DecidingRun run = runOf((board, _) -> {
            board.pass(SINGLE, new Ruling.Passed("by hand"));
            while (true) {
                Interruption.poll();
            }
        });
        run.giveUpWhenFruitless(least, most);

        run.complete(() -> Answer.of(run.decide(PRESS), Source.PROVED));

        Board told = new Board(PRESS);
        requireNonNull(run.answer().join().decisions()).postTo(told);
        assertThat(told.open()).contains(STAYS_UP).doesNotContain(SINGLE);
        assertThat(run.isWhole()).isFalse();
    }

    private static DecidingRun runOf(Decider decider) {
        return new DecidingRun(List.of(decider), Store.NONE, () -> new byte[0], new MemoryPool(10_000), MEMBERS);
    }
}
