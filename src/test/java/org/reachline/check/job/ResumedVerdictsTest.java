package org.reachline.check.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.check.job.DecidingDriverTest.ALL_BUT_PROPERTIES;
import static org.reachline.check.job.DecidingDriverTest.BOUND;
import static org.reachline.check.job.DecidingDriverTest.ENDLESS;
import static org.reachline.check.job.DecidingDriverTest.LATE;
import static org.reachline.check.job.DecidingDriverTest.LATE_RUN;
import static org.reachline.check.job.DecidingDriverTest.SOUND;
import static org.reachline.check.job.DecidingDriverTest.VERDICTS_ONLY;
import static org.reachline.check.job.DecidingDriverTest.parse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.ScriptedRunner;
import org.reachline.check.Status;
import org.reachline.check.VerdictLog;
import org.reachline.cli.exit.ExitCode;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.Decisions;
import org.reachline.decide.ModelQuestions;
import org.reachline.decide.Resources;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;

/** A job's next driver keeps the verdicts that were shown, though its own deciders and its count find nothing. */
@Timeout(120)
class ResumedVerdictsTest {
    private final List<Decisions> logged = new CopyOnWriteArrayList<>();
    private final VerdictLog log = new VerdictLog() {
        @Override
        public void show(VerdictsSoFar known, VerdictLog.News news) {
            logged.add(Cbor.read(Cbor.write(news.rulings()), Decisions.class));
        }

        @Override
        public List<Decisions> shownEarlier() {
            return List.copyOf(logged);
        }
    };

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDriverThatStartsPastTheTimeLimitEndsWithThePassesThatWereShown(boolean verdictsOnly) {
        showInTurn(SOUND, ALL_BUT_PROPERTIES, BOUND);

        Result.Decided result = resume(
                SOUND, CheckOptions.DEFAULT.withVerdictsOnly(verdictsOnly).within(1_000));

        assertThat(result.undecided()).isEmpty();
        assertThat(result.deadlock()).isFalse();
        assertThat(result.properties().getLast().atMost()).isEqualTo(60);
    }

    @Test
    void aFindingThatWasShownStaysWithItsTrace() {
        showInTurn(LATE, LATE_RUN, ALL_BUT_PROPERTIES);

        Result.Decided result = resume(LATE, VERDICTS_ONLY.within(1_000));

        assertThat(ExitCode.of(result)).isEqualTo(ExitCode.FOUND);
        assertThat(Findings.of(result)).extracting(Finding::name).containsExactly("press.back in Day");
        assertThat(result.counterexamples()).allMatch(found -> !found.trace().isEmpty());
        assertThat(result.undecided()).isEmpty();
    }

    @Test
    void proofsThatWereShownAndThenDistrustedDoNotComeBack() {
        showInTurn(SOUND, ALL_BUT_PROPERTIES, BOUND, (board, _) -> board.distrustDeciders());

        assertThat(resume(SOUND, VERDICTS_ONLY.within(1_000)).undecided()).isNotEmpty();
    }

    @Test
    void aJobThatHasShownVerdictsIsReadHoweverLongItsTimeLimitHasPassed() {
        showInTurn(SOUND, ALL_BUT_PROPERTIES, BOUND);
        LocalJob job = new LocalJob(
                "model", "job", Duration.ZERO, Duration.ofMinutes(1), () -> parse(SOUND), VERDICTS_ONLY.within(1_000));
        job.showVerdictsTo(log);
        Executor busy = CompletableFuture.delayedExecutor(2_500, TimeUnit.MILLISECONDS);

        job.begin(DecidingDriverTest.runner(Store.NONE, new ScriptedRunner(1), ENDLESS), busy);

        assertThat(job.result().join().status()).isEqualTo(Status.DECIDED);
    }

    @Test
    void rulingsOnTheQuestionsOfAnotherBuildAreIgnored() {
        showInTurn(SOUND.replace("invariant single", "invariant other"), ALL_BUT_PROPERTIES, BOUND);

        assertThat(resume(SOUND, VERDICTS_ONLY.within(1_000)).undecidedNames())
                .contains("Day.press.single", "press.back in Day");
    }

    @Test
    void noRulingIsLoggedTwice() {
        showInTurn(SOUND, ALL_BUT_PROPERTIES, BOUND);
        var _ = resume(SOUND, VERDICTS_ONLY.within(1_000));

        assertThat(logged.stream().flatMap(news -> news.rulings().keySet().stream()))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    /** Has a first driver hear of each decider's verdicts. */
    private void showInTurn(String text, Decider... inOrder) {
        ParsedModel model = parse(text);
        Board found = new Board(new ModelQuestions(model));
        Board own = new Board(found.questions());
        List<Runnable> steps = new ArrayList<>();
        JobDeciders first = new JobDeciders(model, VERDICTS_ONLY, new ScriptedRunner(1), () -> own, steps::add, log);
        for (Decider decider : inOrder) {
            decider.decide(found, Resources.of(1, 1 << 28));
            first.post(Decisions.of(found));
        }
    }

    private Result.Decided resume(String text, CheckOptions options) {
        DecidingDriver next = new DecidingDriver(
                JobLabel.of("model", "job", Duration.ZERO).havingSpent(Duration.ofMinutes(1)),
                parse(text),
                options,
                DecidingDriverTest.runner(Store.NONE, new ScriptedRunner(1), ENDLESS),
                Runnable::run,
                log,
                DecidingDriver.PATIENCE);
        next.start();
        return (Result.Decided) next.result().join();
    }
}
