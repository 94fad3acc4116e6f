package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.model.task.Verdict.UNDECIDED;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.reachline.check.Answer;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.model.task.Work;

/** A judge that begins anew, as after a move to disk, may pass over a claim that the one before it had decided. */
final class InterimVerdictsTest {
    private static final Verdict HOLDS = new Verdict(true, null, null);
    private static final Verdict FAILS = new Verdict(false, null, Verdict.Trace.leftOut(Witness.Path.NOT_FOUND));

    @Test
    void aSearchKeepsTheVerdictsOfAllItsJudges() {
        SearchControl control = new SearchControl(null, List.of(), new CompletableFuture<>());

        control.showInterim(outcome(FAILS, UNDECIDED, UNDECIDED));
        control.showInterim(outcome(UNDECIDED, UNDECIDED, UNDECIDED));
        control.showInterim(outcome(UNDECIDED, HOLDS, UNDECIDED));
        assertThat(control.interim()).contains(outcome(FAILS, HOLDS, UNDECIDED));

        control.showInterim(outcome(UNDECIDED, UNDECIDED, HOLDS));
        assertThat(control.interim()).contains(outcome(FAILS, HOLDS, HOLDS));
    }

    @Test
    void theFullerAnswerKeepsTheVerdictsOfTheOther() {
        Answer one = Answer.reusing(outcome(FAILS, UNDECIDED, UNDECIDED));
        Answer two = Answer.reusing(outcome(UNDECIDED, HOLDS, HOLDS));

        assertThat(one.orFuller(two).outcome().verdicts()).containsExactly(FAILS, HOLDS, HOLDS);
        assertThat(two.orFuller(one).outcome().verdicts()).containsExactly(FAILS, HOLDS, HOLDS);
        assertThat(one.orFuller(Answer.reusing(outcome(FAILS, UNDECIDED, UNDECIDED))))
                .isSameAs(one);
    }

    private static Outcome outcome(Verdict... verdicts) {
        return new Outcome(true, List.of(), List.of(), new Work(0, 0, 0, 0, 0, 0, 0), List.of(verdicts), true);
    }
}
