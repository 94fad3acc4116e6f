package org.reachline.cluster.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Status;
import org.reachline.cluster.MissingPartsException;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.TooLargeException;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.PackedSources;
import org.reachline.cluster.protocol.SourcePacker;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.RetentionLimits;

/** What a key means, and what happens when room runs out. */
@Timeout(300)
class JobLedgerTest {
    private static final Duration RETENTION = Duration.ofHours(1);

    @TempDir
    Path folder;

    private final Random random = new Random(1);

    @Test
    void aKeyIsRefusedForAnyOtherSources() throws IOException {
        Map<String, byte[]> files = Map.of("main", new byte[] {1}, "a", new byte[] {2}, "b", new byte[] {3});
        Map<String, byte[]> swapped = Map.of("main", new byte[] {1}, "a", new byte[] {3}, "b", new byte[] {2});
        Sources first = new Sources("main", files, Map.of("library", "a"));
        try (TestLedger ledger = TestLedger.form(folder, LedgerLimits.DEFAULT)) {
            String job = ledger.finish(submission("key", first));
            ledger.takeOver();
            assertThat(ledger.finish(submission("key", first))).isEqualTo(job);
            assertThat(ledger.finish(new Submission("key", "ada", "renamed", first, CheckOptions.DEFAULT)))
                    .isEqualTo(job);
            for (Sources other : List.of(
                    new Sources("main", files, Map.of("library", "b")),
                    new Sources("main", files),
                    new Sources("a", files, first.links()),
                    new Sources("main", swapped, first.links()))) {
                assertThatThrownBy(() -> ledger.finish(submission("key", other)))
                        .hasMessageContaining("already used for a different job, " + job);
            }
        }
    }

    @Test
    void aJobMayLeaveOutOnlyPartsThatAreStoredOrOnTheirWay() throws IOException {
        Sources sources = oneFile(200_000);
        try (TestLedger ledger = TestLedger.form(folder, RetentionLimits.of(RETENTION))) {
            JobSpec bare = withoutParts(submission("bare", sources));
            assertThatThrownBy(() -> ledger.jobs.submit(bare))
                    .isInstanceOfSatisfying(
                            MissingPartsException.class,
                            missing -> assertThat(missing.digests())
                                    .isEqualTo(bare.sources().digests()));
            ledger.jobs.submit(JobSpec.of(submission("whole", sources)));
            JobRecord job = ledger.jobs.submit(bare).job();
            ledger.finish(submission("whole", sources));
            ledger.takeOver();
            ledger.pass(RETENTION.plusMinutes(1));
            assertThat(ledger.jobs.endedJobs()).isZero();
            assertThat(ledger.jobs.spec(job).unpack().sources()).isEqualTo(sources);
        }
    }

    @Test
    void partsThatAreLeftOutCountTowardsAModelsSize() throws IOException {
        try (TestLedger ledger = TestLedger.form(folder, LedgerLimits.DEFAULT)) {
            Sources large = oneFile(7 << 20);
            ledger.finish(submission("once", large));
            assertThatThrownBy(() -> ledger.jobs.submit(withoutParts(submission("twice", large.withAgainst(large)))))
                    .isInstanceOf(TooLargeException.class);
        }
    }

    @Test
    void aFullCatalogRefusesNewWorkAndKeepsItsResults() throws IOException {
        assertRefusesUntilJobsExpire(
                new LedgerLimits(10, 10, 1 << 20, 1_050_000, RETENTION),
                job -> submission("key" + job, oneFile(100_000)),
                10);
    }

    @Test
    void longLabelsCountTowardsTheLimits() throws IOException {
        assertRefusesUntilJobsExpire(
                new LedgerLimits(10, 10, 95_000, 1 << 30, RETENTION),
                job -> submission("k".repeat(4_000) + job, oneFile(10)),
                10);
    }

    @Test
    void aJobThatIsGivenUpIsUnsureOfItsOldModelIfItHasOne() throws IOException {
        Sources compared = new Sources("main", Map.of("main", new byte[] {1}), Map.of(), oneFile(10));
        try (TestLedger ledger = TestLedger.form(folder, LedgerLimits.DEFAULT)) {
            for (Sources sources : List.of(compared, oneFile(200_000))) {
                for (Status status : List.of(Status.FAILED, Status.CANCELLED)) {
                    LedgerEntry entry = ledger.open(submission(status + " " + sources.storedBytes(), sources));
                    ledger.end(entry, status, "no node");

                    Result result = ledger.jobs.endings().result(entry.job()).unpack(Result.class);
                    assertThat(Optional.ofNullable(result.against()).map(against -> against.verdict(status)))
                            .isEqualTo(Optional.of(RevisionComparison.Verdict.UNSURE)
                                    .filter(_ -> sources.against() != null && status == Status.FAILED));
                }
            }
        }
    }

    @Test
    void largeSubmissionsDisplaceNoResult() throws IOException {
        try (TestLedger ledger = TestLedger.form(folder, LedgerLimits.DEFAULT)) {
            Submission early = submission("early", oneFile(100));
            String job = ledger.finish(early);
            for (int large = 0; large < 17; large++) {
                ledger.finish(submission("large" + large, oneFile(10 << 20)));
            }
            ledger.pass(Duration.ofMinutes(15));
            assertThat(ledger.jobs.endedJobs()).isEqualTo(18);
            assertThat(ledger.jobs
                            .spec(ledger.jobs.find(job).orElseThrow().job())
                            .unpack())
                    .isEqualTo(early);
        }
    }

    /** Each revision has its own folder. It edits one module of a large library, or all of a small one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHundredthOfTheRoomHoldsAHundredthOfThirtyNightsWithManyFiles(boolean allEdited) throws IOException {
        LedgerLimits all = LedgerLimits.DEFAULT;
        List<byte[]> library = new ArrayList<>();
        for (int file = 0; file < 2_000; file++) {
            library.add(noise(1_000));
        }
        try (TestLedger ledger = TestLedger.form(
                folder, new LedgerLimits(10, 10, all.heapBytes() / 100, all.diskBytes() / 100, RETENTION))) {
            for (int revision = 0; revision < 30 * 300 / 100; revision++) {
                Map<String, byte[]> files = new HashMap<>();
                for (int file = 0; file < library.size(); file++) {
                    files.put(
                            "r%d/modules/m%d.tnces".formatted(revision, file),
                            allEdited || file == revision ? noise(200) : library.get(file));
                }
                files.put("main", ("revision " + revision).getBytes(UTF_8));
                Submission submission = submission("key" + revision, new Sources("main", files));
                JobRecord job = ledger.jobs
                        .find(ledger.finish(submission))
                        .orElseThrow()
                        .job();
                assertThat(ledger.jobs.spec(job).unpack()).isEqualTo(submission);
            }
        }
    }

    /** Each is compared with the same old model, and has edits in two places. */
    @Test
    void aHundredthOfTheRoomHoldsAHundredthOfThirtyNightsOf3000Revisions() throws IOException {
        LedgerLimits all = LedgerLimits.DEFAULT;
        Sources old = oneFile(320_000);
        int revisions = 30 * 3_000 / 100;
        try (TestLedger ledger = TestLedger.form(
                folder,
                new LedgerLimits(revisions, revisions, all.heapBytes() / 100, all.diskBytes() / 100, RETENTION))) {
            SourcePacker packer = new SourcePacker();
            for (int revision = 0; revision < revisions; revision++) {
                byte[] text = old.files().get(old.main()).clone();
                ByteBuffer.wrap(text).putInt(100 * revision, revision).putInt(200_000 + 100 * revision, revision);
                String model = "nights/2027-01-05/r%04d/main.tnces".formatted(revision);
                PackedSources sources = packer.pack(new Sources(model, Map.of(model, text)).withAgainst(old));
                ledger.jobs.submit(
                        JobSpec.of("%036d".formatted(revision), "engineer", model, CheckOptions.DEFAULT, sources));
            }
            ledger.takeOver();
            assertThat(ledger.jobs.newest()).hasSize(revisions);
        }
    }

    private void assertRefusesUntilJobsExpire(LedgerLimits limits, IntFunction<Submission> jobs, int room)
            throws IOException {
        try (TestLedger ledger = TestLedger.form(folder, limits)) {
            for (int round = 0; round < 3; round++) {
                for (int job = 0; job < room; job++) {
                    ledger.finish(jobs.apply(job));
                }
                if (round == 2) {
                    ledger.takeOver();
                }
                ledger.pass(RETENTION.minusMinutes(1));
                assertThatThrownBy(() -> ledger.jobs.submit(JobSpec.of(jobs.apply(room))))
                        .isInstanceOf(RefusedException.class)
                        .hasMessageContaining("the catalog is full");
                assertThat(ledger.jobs.endedJobs()).isEqualTo(room);
                ledger.pass(Duration.ofMinutes(2));
            }
        }
    }

    private static JobSpec withoutParts(Submission job) {
        PackedSources digests = PackedSources.of(job.sources()).carrying(_ -> false);
        return JobSpec.of(job.key(), job.owner(), job.model(), job.options(), digests);
    }

    private Sources oneFile(int bytes) {
        return new Sources("main", Map.of("main", noise(bytes)));
    }

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static Submission submission(String key, Sources sources) {
        return new Submission(key, "ada", "main", sources, CheckOptions.DEFAULT);
    }
}
