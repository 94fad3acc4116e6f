package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.catalog.HistoryGaps;
import org.reachline.check.Result;
import org.reachline.check.report.Json;
import org.reachline.cluster.Submission;
import org.reachline.model.language.Sources;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReleasedFiles;
import org.reachline.testing.RetentionLimits;

/** The jobs in a catalog that a released version left. */
@Timeout(120)
@ParameterizedClass
@CsvSource({"db93b1b, 25871", "6543d02, 27471"})
class ReleasedJobsTest {
    private static final LedgerLimits LIMITS = RetentionLimits.of(Duration.ofHours(1));

    private final String release;
    private final Peer member;

    @TempDir
    Path folder;

    ReleasedJobsTest(String release, int port) {
        this.release = release;
        member = new Peer("node-1", "127.0.0.1", port, "vm");
    }

    @BeforeEach
    void unpack() throws IOException {
        ReleasedFiles.unpack(release + "-catalog.zip", folder);
    }

    @Test
    void everyJobKeepsItsIdItsKeyItsSourcesAndItsResult() throws IOException {
        for (int start = 0; start < 2; start++) {
            try (TestLedger ledger = open()) {
                assertThat(ledger.jobs.endedJobs()).isEqualTo(6);
                for (LedgerEntry entry : ledger.jobs.newest().toList()) {
                    assertIsWhole(ledger, entry.job());
                }
            }
        }
    }

    @Test
    void itsJobsStayForAWholeRetentionAndThenLeaveNothingBehind() throws IOException {
        try (TestLedger ledger = open()) {
            Set<String> markOfTheRestore = Set.copyOf(HistoryGaps.of(ledger.lead));
            ledger.pass(Duration.ofMinutes(59));
            assertThat(ledger.jobs.endedJobs()).isEqualTo(6);
            ledger.pass(Duration.ofMinutes(2));
            assertThat(Sets.difference(ledger.lead.sizes("").keySet(), markOfTheRestore))
                    .isSubsetOf("catalog/former-members", "clock/uptime", "clock/forgotten");
        }
    }

    private void assertIsWhole(TestLedger ledger, JobRecord job) throws IOException {
        Sources sources = released(job, "sources", Sources.class);
        ReleasedFiles.assertIsAsReleased(
                ledger.jobs.endings().result(job).unpack(Result.class), released(job, "result", Result.class));
        assertThat(ledger.jobs.spec(job).unpack().sources()).isEqualTo(sources);
        assertThat(ledger.finish(new Submission(job.key(), "ada", job.model(), sources, job.options())))
                .isEqualTo(job.id());
        Sources other = new Sources("other", sources.files(), sources.links());
        assertThatThrownBy(() -> ledger.finish(new Submission(job.key(), "ada", job.model(), other, job.options())))
                .hasMessageContaining("already used");
    }

    private <T> T released(JobRecord job, String part, Class<T> type) throws IOException {
        return Json.read(Files.readAllBytes(folder.resolve("jobs/%s.%s.json".formatted(job.key(), part))), type);
    }

    private TestLedger open() throws IOException {
        return new TestLedger(folder.resolve("catalog"), member, LIMITS);
    }
}
