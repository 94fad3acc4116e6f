package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.cli.exit.ExitCode;
import org.reachline.testing.ReleasedFiles;
import org.reachline.transport.Peer;

/** A released version called these jobs ok, though the model of each has a fault. */
@Timeout(120)
class ReleasedPassesTest {
    private static final Peer MEMBER = new Peer("node-1", "127.0.0.1", 27931, "vm");

    @TempDir
    Path folder;

    @BeforeEach
    void unpack() throws IOException {
        ReleasedFiles.unpack("22f48e5-catalog.zip", folder);
    }

    @Test
    void aResultWithAnUndecidedTimeLockIsNoPass() throws IOException {
        assertThat(ExitCode.of(resultOf("locked.tnces"))).isEqualTo(ExitCode.NO_VERDICT);
    }

    @Test
    void theJobOfAQueryIsNoPass() throws IOException {
        assertThat(ExitCode.of(resultOf("lamp.tnces"))).isEqualTo(ExitCode.NO_VERDICT);
    }

    private Result resultOf(String model) throws IOException {
        try (TestLedger ledger = new TestLedger(folder.resolve("catalog"), MEMBER, LedgerLimits.DEFAULT)) {
            JobRecord job = ledger.jobs
                    .newest()
                    .map(LedgerEntry::job)
                    .filter(stored -> stored.model().equals(model))
                    .findAny()
                    .orElseThrow();
            return ledger.jobs.result(job).unpack(Result.class);
        }
    }
}
