package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.testing.MemoryNetwork.peer;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.cluster.Submission;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.RetentionLimits;

/** A job stays for its retention, and no longer, whatever the clocks do. */
@Timeout(120)
class RetentionTest {
    private static final Duration RETENTION = Duration.ofHours(1);
    private static final Duration MOST_OF_IT = Duration.ofMinutes(55);
    private static final Duration THE_REST = Duration.ofMinutes(10);
    private static final long MONTH_MILLIS = Duration.ofDays(31).toMillis();

    private TestLedger ledger;

    @BeforeEach
    void form(@TempDir Path folder) throws IOException {
        ledger = TestLedger.form(folder, RetentionLimits.of(RETENTION));
    }

    @AfterEach
    void close() {
        ledger.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "-1, 0", "0, 1", "1, 1"})
    void aJumpOfEitherClockOrBothChangesNoRetention(int wallMonths, int monotonicMonths) {
        String job = ledger.finish(submission("key", 1));
        ledger.wallMillis += wallMonths * MONTH_MILLIS;
        ledger.monotonicMillis += monotonicMonths * MONTH_MILLIS;
        assertStaysForItsRetention(job);
    }

    @ParameterizedTest
    @CsvSource({"1000, 0", "0, 1000"})
    void oneClockThatRacesExpiresNothing(int wallStepMillis, int monotonicStepMillis) {
        String job = ledger.finish(submission("key", 1));
        for (int step = 0; step < 2 * RETENTION.toSeconds(); step++) {
            ledger.wallMillis += wallStepMillis;
            ledger.monotonicMillis += monotonicStepMillis;
            ledger.jobs.forgetOldJobs(RETENTION);
        }
        assertStaysForItsRetention(job);
    }

    @ParameterizedTest
    @CsvSource({"1", "-1"})
    void aJobThatEndedUnderAWrongDateNeitherGoesEarlyNorHoldsUpOthers(int months) {
        ledger.wallMillis += months * MONTH_MILLIS;
        String misdated = ledger.finish(submission("misdated", 1));
        ledger.wallMillis -= months * MONTH_MILLIS;
        String later = ledger.finish(submission("later", 1));
        ledger.takeOver();
        assertStaysForItsRetention(misdated, later);
    }

    @Test
    void newLeadersCarryTheTimeOnWhateverTheirClocksSay() {
        String job = ledger.finish(submission("key", 1));
        for (int leader = 0; leader < 7; leader++) {
            assertThat(ledger.holds(job)).isTrue();
            ledger.wallMillis += leader % 2 == 0 ? MONTH_MILLIS : -MONTH_MILLIS;
            ledger.monotonicMillis = 0;
            ledger.takeOver();
            ledger.pass(Duration.ofMinutes(9));
        }
        assertThat(ledger.holds(job)).isFalse();
    }

    @Test
    void anOpenJobsAgeDoesNotGoByDates() {
        JobRecord job = ledger.jobs.submit(JobSpec.of(submission("key", 1))).job();
        ledger.pass(Duration.ofSeconds(20));
        ledger.wallMillis += MONTH_MILLIS;
        ledger.takeOver();
        ledger.pass(Duration.ofSeconds(10));
        assertThat(ledger.jobs.ageMillis(job)).isEqualTo(30_000);
    }

    @Test
    void anExpiredJobsIdNeverNamesAnotherModel() {
        String expired = ledger.finish(submission("key", 1));
        assertStaysForItsRetention(expired);
        assertThat(ledger.holds(ledger.finish(submission("key", 2)))).isTrue();
        assertThat(ledger.holds(expired)).isFalse();
    }

    @Test
    void oneMemberCannotShortenWhatItLengthenedUnderAnEarlierRelease() {
        Map<String, RetentionLedger.Stand> stands =
                Map.of(ledger.self.name(), new RetentionLedger.Stand(900, 900), "b", new RetentionLedger.Stand(30, 30));
        ledger.lead
                .write(Map.of(RetentionLedger.KEY, Records.write(new RetentionLedger.Stored(900, stands))), Set.of())
                .join();
        ledger.takeOver();
        List<Peer> members = List.of(ledger.self, peer("b"));

        members.forEach(member -> ledger.retention.hear(member, 30));

        assertThat(ledger.retention.review(members)).hasValue(Duration.ofMillis(900));
    }

    @Test
    void aRaisedRetentionVouchesForNoJobThatExpiredUnderTheOldOne() {
        Duration raised = Duration.ofDays(30);
        assertThat(ledger.jobs.leastAgeOfExpired(raised)).isEqualTo(raised);
        assertStaysForItsRetention(ledger.finish(submission("key", 1)));
        ledger.takeOver();

        assertThat(ledger.jobs.leastAgeOfExpired(raised)).isBetween(MOST_OF_IT, MOST_OF_IT.plus(THE_REST));
    }

    private void assertStaysForItsRetention(String... jobs) {
        ledger.pass(MOST_OF_IT);
        assertThat(jobs).allMatch(ledger::holds);
        ledger.pass(THE_REST);
        assertThat(jobs).noneMatch(ledger::holds);
        assertThat(ledger.lead.sizes("")).containsOnlyKeys("clock/uptime", "clock/forgotten");
    }

    private static Submission submission(String key, int content) {
        Sources sources = new Sources("main", Map.of("main", new byte[] {(byte) content}));
        return new Submission(key, "ada", "main", sources, CheckOptions.DEFAULT);
    }
}
