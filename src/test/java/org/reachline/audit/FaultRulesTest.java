package org.reachline.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.audit.Breach.Promise;

/** The audit's rules that depend on the faults, on made-up logs and records. */
class FaultRulesTest {
    private static final String SAVED = """
            Task 0123abcd of job j1 started on node-1
            Run 0123abcdef in attempt 7 committed manifest-7-9
            Run 0123abcdef in attempt 7 committed manifest-7-10
            """;

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "manifest-7-9"})
    void aSearchThatPassesOverItsLastCheckpointIsCaught(String basis) {
        assertThat(afterRestart(basis, Fault.KILL_ALL, Fault.WIPE_DISK).breaches())
                .extracting(Breach::promise)
                .containsExactly(Promise.RESUMES_LAST_CHECKPOINT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"manifest-7-10", "manifest-7-11"})
    void theLastCheckpointOrAnUnconfirmedLaterOneIsRight(String basis) {
        CheckpointRules rules = afterRestart(basis, Fault.KILL);
        assertThat(rules.breaches()).isEmpty();
        assertThat(rules.judged()).isOne();
    }

    @Test
    void damageToTwoDisksMayCostTheCheckpoint() {
        assertThat(afterRestart("nothing", Fault.WIPE_DISK, Fault.OLD_DISK).breaches())
                .isEmpty();
    }

    @Test
    void aRefusalForFullDisksNeedsAFullDiskAtThatTime() {
        List<Exchange> refused = List.of(submission(429, RefusalRules.FULL_DISKS));
        assertThat(RefusalRules.check(List.of(new Round(List.of(Fault.FULL_DISK), 0, 15, "")), refused))
                .isEmpty();
        assertThat(RefusalRules.check(
                        List.of(
                                new Round(List.of(Fault.FULL_DISK), 0, 5, ""),
                                new Round(List.of(Fault.KILL), 6, 30, "")),
                        refused))
                .extracting(Breach::promise)
                .containsExactly(Promise.DOCUMENTED_REPLIES);
    }

    @Test
    void aValidTokenMayBeRefusedOnlyUnderAWrongClock() {
        List<Exchange> record =
                List.of(ofToken(Exchange.Kind.CREATE_TOKEN, 1, 201), ofToken(Exchange.Kind.USE_TOKEN, 9, 401));
        List<Fault> clock = List.of(Fault.WRONG_CLOCK);

        assertThat(TokenRules.check(TokenRules.withoutExpiries(record, List.of(new Round(clock, 8, 10, "")))))
                .isEmpty();
        assertThat(TokenRules.check(TokenRules.withoutExpiries(record, List.of(new Round(clock, 3, 5, "")))))
                .extracting(Breach::promise)
                .containsExactly(Promise.TOKEN_HAS_ITS_RIGHTS);
    }

    private static Exchange ofToken(Exchange.Kind kind, long time, int status) {
        var token = new AuditedSubmission("token", "ada", "", Map.of());
        return new Exchange(kind, token, "", "node-1", time, time, status, AuditJson.MAPPER.createObjectNode());
    }

    private static CheckpointRules afterRestart(String basis, Fault... faults) {
        return new CheckpointRules(
                List.of(
                        new Round(List.of(), 0, 1, SAVED),
                        new Round(List.of(faults), 2, 3, "Run 0123abcdef in attempt 8 starts from " + basis)),
                List.of(submission(201, "")));
    }

    private static Exchange submission(int status, String error) {
        return new Exchange(
                Exchange.Kind.SUBMIT,
                new AuditedSubmission("one", "ada", "model", Map.of("reuse", false)),
                "j1",
                "node-1",
                10,
                20,
                status,
                AuditJson.MAPPER.createObjectNode().put("error", error));
    }
}
