package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.Packed;
import org.reachline.testing.ReleasedFiles;
import org.reachline.transport.Peer;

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
