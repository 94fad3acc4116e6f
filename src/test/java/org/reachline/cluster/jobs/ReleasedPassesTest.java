package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.Undecided;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.JobSummary;
import org.reachline.cluster.leader.JobView;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;
import org.reachline.testing.ReleasedFiles;

/** What a released version stored is judged by today's rules, though it called some jobs ok whose model has a fault. */
@Timeout(120)
class ReleasedPassesTest {
    @TempDir
    Path folder;

    @Test
    void anUndecidedTimeLockAndAQueryAreNoPass() throws IOException {
        try (TestLedger ledger = open("22f48e5-catalog.zip", 27931)) {
            assertJudged(ledger, "locked.tnces", ExitCode.NO_VERDICT, "no_time_lock in A");
            assertJudged(ledger, "lamp.tnces", ExitCode.NO_VERDICT, Undecided.OF_QUERY);
        }
    }

    @Test
    void onlyWhatWasNotJudgedBecomesUndecided() throws IOException {
        try (TestLedger ledger = open("22f48e5-doubts.zip", 26100)) {
            assertJudged(ledger, "clean.tnces", ExitCode.CLEAN);
            assertJudged(ledger, "allowed.tnces", ExitCode.CLEAN);
            assertJudged(ledger, "denied.tnces", ExitCode.FOUND);
            assertJudged(ledger, "named.tnces", ExitCode.CLEAN);
            assertJudged(ledger, "counted.tnces", ExitCode.NO_VERDICT, Undecided.OF_QUERY);
            assertJudged(ledger, "cycle.tnces", ExitCode.NO_VERDICT, "zero_time_cycle");
            assertJudged(ledger, "compared.tnces", ExitCode.NO_VERDICT, "no_time_lock in A");
        }
    }

    @Test
    void allElseInAResultIsAsItWasStored() throws IOException {
        try (TestLedger ledger = open("22f48e5-doubts.zip", 26100)) {
            JobRecord job = job(ledger, "compared.tnces");
            Packed stored = Records.read(Records.get(ledger.lead, "result/" + job.id()), Packed.class);

            assertThat(ledger.jobs.result(job).unpack(Result.class))
                    .usingRecursiveComparison()
                    .ignoringFields("undecided", "against.undecided")
                    .isEqualTo(stored.unpack(Result.class));
        }
    }

    @Test
    @ExpectedToFail(value = "nothing tells that another file was sent", withExceptions = AssertionError.class)
    void aWrongImportIsNoPass() throws IOException {
        assertIsNoPass("imported.tnces");
    }

    @Test
    @ExpectedToFail(value = "the net is not read again", withExceptions = AssertionError.class)
    void aMisreadNetIsNoPass() throws IOException {
        assertIsNoPass("misread.pnml");
    }

    @Test
    @ExpectedToFail(value = "the models are not compared again", withExceptions = AssertionError.class)
    void aFaultyComparisonIsNoPass() throws IOException {
        assertIsNoPass("compared.tnces");
    }

    @Test
    @ExpectedToFail(value = "its record does not say that it is a query", withExceptions = AssertionError.class)
    void aStoredQueryThatFailedIsNoCheck() throws IOException {
        try (TestLedger ledger = open("22f48e5-misread.zip", 25400)) {
            JobRecord job = job(ledger, "asked.tnces");

            assertThat(summary(job, ledger.jobs.endRecord(job)).answersQuery()).isTrue();
        }
    }

    @Test
    @ExpectedToFail(
            value = "an earlier command does not say that it sends a query",
            withExceptions = AssertionError.class)
    void aWaitingQueryOfAnEarlierCommandIsNoCheck() throws IOException {
        try (TestLedger ledger = TestLedger.form(folder, LedgerLimits.DEFAULT)) {
            PackedSources query = PackedSources.of(Models.sources(Models.PUSHER).withQuery("deadlock"));
            LedgerEntry entry =
                    ledger.jobs.submit(JobSpec.of("key", "ada", "pusher.tnces", CheckOptions.DEFAULT, query));

            assertThat(summary(entry.job(), null).answersQuery()).isTrue();
        }
    }

    private void assertIsNoPass(String model) throws IOException {
        try (TestLedger ledger = open("22f48e5-misread.zip", 25400)) {
            Result result = ledger.jobs.result(job(ledger, model)).unpack(Result.class);

            assertThat(ExitCode.ofNewFindings(result)).isNotEqualTo(ExitCode.CLEAN);
        }
    }

    private static JobSummary summary(JobRecord job, @Nullable EndRecord end) {
        Status status = end == null ? Status.QUEUED : end.status();
        return new JobView(job.id(), job.model(), job.owner(), 0, job.query(), status, Progress.NONE, end, List.of())
                .summary();
    }

    private static void assertJudged(TestLedger ledger, String model, int exitCode, String... undecided) {
        JobRecord job = job(ledger, model);
        Result.Complete result = ledger.jobs.result(job).unpack(Result.Complete.class);

        assertThat(ExitCode.of(result)).isEqualTo(exitCode).isEqualTo(ExitCode.ofNewFindings(result));
        assertThat(result.undecidedNames()).containsExactly(undecided);
        assertThat(ledger.jobs.endRecord(job).verdicts().unpack(JobOutline.class))
                .isEqualTo(JobOutline.of(result));
        if (result.against() != null) {
            assertThat(result.against().undecided()).containsExactly(undecided);
        }
    }

    private static JobRecord job(TestLedger ledger, String model) {
        return ledger.jobs
                .newest()
                .map(LedgerEntry::job)
                .filter(stored -> stored.model().equals(model))
                .findAny()
                .orElseThrow();
    }

    private TestLedger open(String archive, int port) throws IOException {
        ReleasedFiles.unpack(archive, folder);
        return new TestLedger(
                folder.resolve("catalog"), new Peer("node-1", "127.0.0.1", port, "vm"), LedgerLimits.DEFAULT);
    }
}
