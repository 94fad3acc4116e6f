package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.leftover.PagedTable;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.ConflictException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.Packed;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.RetentionLimits;

/** Two catalogs that went their own ways, of which one is merged into the other. */
@Timeout(120)
class LeftoverImporterTest {
    private static final LedgerLimits LIMITS = RetentionLimits.of(Duration.ofHours(1));

    @TempDir
    Path root;

    private TestLedger catalog;
    private TestLedger other;

    @BeforeEach
    void form() throws IOException {
        catalog = TestLedger.form(root.resolve("catalog"), LIMITS);
        other = TestLedger.form(root.resolve("other"), LIMITS);
        other.wallMillis += 1_000;
    }

    @AfterEach
    void close() {
        catalog.close();
        other.close();
    }

    @Test
    void jobsArriveByteForByteAndInTheirOrderAfterTheCatalogsOwn() throws IOException {
        String own = catalog.finish(submission("own", 0));
        List<String> theirs = IntStream.range(0, 5)
                .mapToObj(job -> other.finish(submission("key-" + job, job)))
                .toList();

        assertThat(catalog.merge(other.asLeftover())).isEmpty();

        other.lead
                .scan("")
                .forEach((key, value) ->
                        assertThat(catalog.lead.get(key)).as(key).hasValue(value));
        for (int leader = 0; leader < 2; leader++, catalog.takeOver()) {
            List<JobRecord> oldestFirst =
                    catalog.jobs.newest().map(LedgerEntry::job).toList().reversed();
            assertThat(oldestFirst).extracting(JobRecord::id).startsWith(own).endsWith(theirs.toArray(String[]::new));
            assertThat(oldestFirst).extracting(JobRecord::sequence).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
            assertThat(catalog.jobs.spec(oldestFirst.getLast()).unpack()).isEqualTo(submission("key-4", 4));
        }
    }

    @Test
    void aLeftoverThatAddsNothingChangesNothing() throws IOException {
        endInBoth();
        other.finish(submission("theirs", 2));
        catalog.merge(other.asLeftover());
        PagedTable before = catalog.asLeftover();

        assertThat(catalog.merge(other.asLeftover())).isEmpty();
        assertThat(catalog.merge(before)).isEmpty();

        assertThat(catalog.asLeftover().fingerprints("")).isEqualTo(before.fingerprints(""));
    }

    @Test
    void ofTwoEndingsTheCatalogsOwnStaysAndTheOtherIsKept() throws IOException {
        JobRecord job = endInBoth();

        assertThat(catalog.merge(other.asLeftover())).isEmpty();

        for (int leader = 0; leader < 2; leader++, catalog.takeOver()) {
            assertThat(errorOf(catalog.jobs.endings().result(job))).isEqualTo("here");
            assertThat(catalog.jobs.endings().otherEndRecords(job))
                    .extracting(EndRecord::status)
                    .containsExactly(Status.FAILED);
            assertThat(catalog.jobs.endings().otherResult(job, 0).map(LeftoverImporterTest::errorOf))
                    .hasValue("there");
            assertThat(catalog.jobs.endings().otherResult(job, 1)).isEmpty();
        }
    }

    @Test
    void bothEndingsSurviveFurtherMerges() throws IOException {
        JobRecord job = endInBoth();
        catalog.merge(other.asLeftover());

        other.merge(catalog.asLeftover());
        assertThat(errorOf(other.jobs.endings().result(job))).isEqualTo("there");
        assertThat(other.jobs.endings().otherEndRecords(job))
                .extracting(EndRecord::status)
                .containsExactly(Status.CANCELLED);

        try (TestLedger third = TestLedger.form(root.resolve("third"), LIMITS)) {
            third.merge(catalog.asLeftover());
            assertThat(errorOf(third.jobs.endings().result(job))).isEqualTo("here");
            assertThat(third.jobs.endings().otherResult(job, 0).map(LeftoverImporterTest::errorOf))
                    .hasValue("there");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"COMPLETE", "STOPPED", "INVALID", "CANCELLED", "FAILED"})
    void anOpenJobTakesItsOwnSubmissionsAnswerAndIsNeverCancelledOrFailed(Status status) throws IOException {
        LedgerEntry entry = catalog.open(submission("key", 1));
        other.merge(catalog.asLeftover());
        answer(other, submission("key", 1), status);

        catalog.merge(other.asLeftover());

        assertThat(entry.ended().isDone()).isEqualTo(status.isAnswer());
        assertThat(catalog.jobs.endings().otherEndRecords(entry.job())).hasSize(status.isAnswer() ? 0 : 1);
    }

    /** Three catalogs submit, end and import a few checks at random. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anImportOnlyInsertsAndLeavesNoEndingBehindInAnyOrder(long seed) throws IOException {
        Random random = new Random(seed);
        List<Status> statuses = List.of(Status.COMPLETE, Status.STOPPED, Status.CANCELLED, Status.FAILED);
        try (TestLedger third = TestLedger.form(root.resolve("third"), LIMITS)) {
            List<TestLedger> ledgers = new ArrayList<>(List.of(catalog, other, third));
            for (int step = 0; step < 80; step++) {
                Collections.shuffle(ledgers, random);
                TestLedger ledger = ledgers.getFirst();
                ledger.wallMillis += random.nextInt(-60_000, 60_000);
                Submission submission = submission("key-" + random.nextInt(12), 1);
                switch (random.nextInt(4)) {
                    case 0 -> ledger.open(submission);
                    case 1 -> answer(ledger, submission, statuses.get(random.nextInt(statuses.size())));
                    case 2 -> ledger.takeOver();
                    default -> assertOnlyInserts(ledger, ledgers.getLast());
                }
            }
        }
    }

    private static void assertOnlyInserts(TestLedger ledger, TestLedger source) throws IOException {
        Map<String, Long> before = ledger.asLeftover().fingerprints("");
        List<LedgerEntry> open =
                ledger.jobs.newest().filter(entry -> !entry.ended().isDone()).toList();

        assertThat(ledger.merge(source.asLeftover())).isEmpty();

        assertThat(ledger.asLeftover().fingerprints(""))
                .containsAllEntriesOf(Maps.filterKeys(before, key -> !key.startsWith(JobKeys.PLACED_END)));
        assertThat(open)
                .allMatch(entry ->
                        !entry.ended().isDone() || entry.ended().join().status().isAnswer());
        assertThat(ledger.lead.sizes(JobKeys.JOB).keySet())
                .containsAll(source.lead.sizes(JobKeys.JOB).keySet());
        assertThat(allEndings(ledger)).containsAll(allEndings(source));
    }

    private static List<String> allEndings(TestLedger ledger) {
        return Stream.of(JobKeys.END, JobKeys.OTHER_END)
                .flatMap(prefix -> ledger.lead.scan(prefix).entrySet().stream())
                .map(end -> JobKeys.jobOf(end.getKey()) + Arrays.toString(end.getValue()))
                .toList();
    }

    @Test
    void jobsThatAreOpenInTheLeftoverAreRunPastTheLimitsWithoutTheirCheckpoints() throws IOException {
        List<String> open = Stream.of("a", "b", "c")
                .map(key -> other.open(submission(key, 1)).job().id())
                .toList();
        new JobNotes(other.lead).claim(open.getFirst(), "run");
        new CheckpointLedger(other.lead)
                .commit("run", new CheckpointLedger.Mark(1, 1, 1), new byte[1])
                .join();
        other.pass(Duration.ofSeconds(20));

        try (TestLedger small =
                TestLedger.form(root.resolve("small"), new LedgerLimits(1, 1, 1, 1, LIMITS.retention()))) {
            List<LedgerEntry> toRun = new ArrayList<>();
            small.jobs.whenAnyIsAdopted(toRun::add);
            assertThat(small.merge(other.asLeftover())).isEmpty();

            assertThat(toRun).extracting(entry -> entry.job().id()).isEqualTo(open);
            assertThat(toRun).noneMatch(entry -> entry.ended().isDone());
            assertThat(small.jobs.ageMillis(toRun.getFirst().job())).isEqualTo(20_000);
            assertThat(small.lead.sizes("notes/")).isEmpty();
            assertThat(small.lead.sizes("checkpoints/")).isEmpty();
        }
    }

    @Test
    void anotherSubmissionsEndingNeitherEndsNorExpiresAnOpenJob() throws IOException {
        other.end(other.open(submission("key", 1)), Status.CANCELLED, "there");
        other.pass(Duration.ofMinutes(50));
        LedgerEntry entry = catalog.open(submission("key", 1));

        catalog.merge(other.asLeftover());
        catalog.merge(catalog.asLeftover());

        assertThat(entry.ended()).isNotDone();
        assertThat(catalog.jobs.endings().otherEndRecords(entry.job())).hasSize(1);
        try (TestLedger third = TestLedger.form(root.resolve("third"), LIMITS)) {
            third.merge(catalog.asLeftover());
            assertThat(third.jobs.find(entry.job().id()).orElseThrow().ended()).isNotDone();
        }
        catalog.end(entry, Status.FAILED, "here");
        catalog.pass(Duration.ofMinutes(20));
        assertThat(catalog.holds(entry.job().id())).isTrue();
    }

    @Test
    void aSubmissionThatOnlyRepeatsAnEndedJobDoesNotOpenItAgain() throws IOException {
        for (Status status : List.of(Status.CANCELLED, Status.FAILED)) {
            catalog.end(catalog.open(submission(status.word(), 1)), status, "here");
        }
        other.pass(Duration.ofMinutes(59));
        List<JobRecord> repeats = Stream.of(Status.CANCELLED, Status.FAILED)
                .map(status -> other.open(submission(status.word(), 1)).job())
                .toList();

        catalog.merge(other.asLeftover());

        assertThat(catalog.jobs.newest())
                .hasSize(2)
                .as("the final results")
                .allMatch(entry -> entry.ended().isDone());
        assertThat(repeats)
                .map(job -> errorOf(catalog.jobs.endings().result(job)))
                .containsOnly("here");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJobExpiresByItsNewestEnding(boolean newLeader) throws IOException {
        String id = catalog.finish(submission("key", 1));
        catalog.pass(Duration.ofMinutes(50));
        other.finish(submission("key", 1));
        other.pass(Duration.ofMinutes(10));

        catalog.merge(other.asLeftover());
        if (newLeader) {
            catalog.takeOver();
        }

        catalog.pass(Duration.ofMinutes(48));
        assertThat(catalog.holds(id)).isTrue();
        catalog.merge(other.asLeftover());
        catalog.pass(Duration.ofMinutes(4));
        assertThat(catalog.lead.sizes("")).containsOnlyKeys("clock/uptime", "clock/forgotten");
    }

    @ParameterizedTest
    @CsvSource({"CANCELLED, false", "CANCELLED, true", "FAILED, false", "FAILED, true"})
    void anImportedAnswerIsKeptBesideAnEndingWithoutOneAndNeverReplacesIt(Status status, boolean importsFirst)
            throws IOException {
        complete(other, submission("key", 1));
        LedgerEntry entry = catalog.open(submission("key", 1));
        if (importsFirst) {
            catalog.merge(other.asLeftover());
        }
        catalog.end(entry, status, "here");

        for (int leader = 0; leader < 2; leader++, catalog.takeOver()) {
            catalog.merge(other.asLeftover());
            assertShows(entry.job(), status);
            assertThat(catalog.jobs.endings().otherResult(entry.job(), 0).map(result -> result.unpack(String.class)))
                    .hasValue("result");
        }
        catalog.pass(Duration.ofMinutes(62));
        assertThat(catalog.lead.sizes("")).containsOnlyKeys("clock/uptime", "clock/forgotten");
    }

    @Test
    void theNotesOfAnEarlierReleasesMergeExpireWithTheirJob() {
        String id = catalog.finish(submission("key", 1));
        catalog.lead
                .write(Map.of(JobKeys.MERGED_SUBMISSION + id + "/1", Records.write(true)), Set.of())
                .join();

        catalog.pass(Duration.ofMinutes(62));

        assertThat(catalog.lead.sizes("")).containsOnlyKeys("clock/uptime", "clock/forgotten");
    }

    /** Each member of the other catalog has a copy, and a damaged one is merged after each start. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubmissionThatWasMergedAlreadyDoesNotOpenAnEndedJobAgain(boolean endsBeforeTheFirstMerge) throws IOException {
        LedgerEntry own = catalog.open(submission("key", 1));
        other.open(submission("key", 1));
        List<PagedTable> copies = List.of(other.asLeftover(), catalog.asLeftover());
        if (endsBeforeTheFirstMerge) {
            catalog.end(own, Status.CANCELLED, "here");
        }
        catalog.merge(other.asLeftover());
        catalog.end(own, Status.CANCELLED, endsBeforeTheFirstMerge ? "too late" : "here");

        for (PagedTable copy : copies) {
            catalog.merge(copy);
            assertStaysCancelled(own.job());
            catalog.takeOver();
        }
        catalog.pass(Duration.ofMinutes(62));
        assertThat(catalog.lead.sizes("")).containsOnlyKeys("clock/uptime", "clock/forgotten");
    }

    @Test
    void norDoesACopyThatLagsBehindItsSubmissionsEnding() throws IOException {
        other.open(submission("both", 1));
        PagedTable lagging = other.asLeftover();
        JobRecord job = endInBoth();

        catalog.merge(other.asLeftover());
        catalog.merge(lagging);

        assertStaysCancelled(job);
    }

    @Test
    void aThirdCopysCancellationDoesNotEndASubmissionThatWasMergedBefore() throws IOException {
        JobRecord job = catalog.open(submission("key", 1)).job();
        other.pass(Duration.ofMinutes(1));
        other.open(submission("key", 1));
        try (TestLedger third = TestLedger.form(root.resolve("third"), LIMITS)) {
            third.merge(catalog.asLeftover());
            third.end(third.open(submission("key", 1)), Status.CANCELLED, "there");

            catalog.merge(other.asLeftover());
            catalog.merge(third.asLeftover());
        }

        assertThat(catalog.jobs.find(job.id()).orElseThrow().ended())
                .as("the submission that nobody has cancelled")
                .isNotDone();
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOPPED", "INVALID"})
    void everyAnswerStaysWhateverBecameOfTheOtherSubmission(Status status) throws IOException {
        JobRecord job = answer(catalog, submission("key", 1), status);
        other.open(submission("key", 1));

        catalog.merge(other.asLeftover());
        assertShows(job, status);

        complete(other, submission("key", 1));
        catalog.merge(other.asLeftover());
        assertShows(job, status);
    }

    @ParameterizedTest
    @ValueSource(strings = {"STOPPED", "INVALID"})
    void anAnswerDoesNotGiveWayToAResultThatWasMergedWhileItsJobRan(Status status) throws IOException {
        complete(other, submission("key", 1));
        catalog.open(submission("key", 1));
        catalog.merge(other.asLeftover());

        assertShows(answer(catalog, submission("key", 1), status), status);
    }

    private void assertShows(JobRecord job, Status status) {
        assertThat(catalog.jobs.find(job.id()).orElseThrow().ended())
                .isCompletedWithValueMatching(end -> end.status() == status);
    }

    private void assertStaysCancelled(JobRecord job) {
        assertThat(catalog.jobs.find(job.id()).orElseThrow().ended()).isCompleted();
        assertThat(errorOf(catalog.jobs.endings().result(job))).isEqualTo("here");
    }

    @Test
    void anOldResultThatIsImportedDoesNotExpireANewCancellation() throws IOException {
        LedgerEntry own = catalog.open(submission("key", 1));
        other.merge(catalog.asLeftover());
        complete(other, submission("key", 1));
        other.pass(Duration.ofMinutes(50));
        catalog.end(own, Status.CANCELLED, "here");

        catalog.merge(other.asLeftover());
        catalog.pass(Duration.ofMinutes(20));

        assertThat(catalog.holds(own.job().id())).isTrue();
    }

    @Test
    void mergedJobsAreListedByTheirDatesAndTheCatalogsOwnAsTheyCame() throws IOException {
        String first = catalog.finish(submission("first", 1));
        String second = other.finish(submission("second", 1));
        catalog.wallMillis += 2_000;
        String third = catalog.finish(submission("third", 1));
        catalog.merge(other.asLeftover());
        catalog.wallMillis -= 60_000;
        String fourth = catalog.finish(submission("fourth", 1));

        for (int leader = 0; leader < 2; leader++, catalog.takeOver()) {
            assertThat(catalog.jobs.newest())
                    .extracting(entry -> entry.job().id())
                    .containsExactly(fourth, third, second, first);
        }
    }

    @Test
    void onlyARecordInCommonShowsThatACopyIsOfThisCatalog() throws IOException {
        LeftoverImporter importer = new LeftoverImporter(
                catalog.lead, new Ledgers(catalog.jobs, catalog.retention, catalog.tokens), catalog);
        assertThat(importer.recognizes(other.asLeftover())).as("an empty copy").isTrue();
        endInBoth();
        assertThat(importer.recognizes(other.asLeftover()))
                .as("the same check, submitted to both")
                .isFalse();
        catalog.finish(submission("shared", 1));
        other.merge(catalog.asLeftover());
        assertThat(importer.recognizes(other.asLeftover())).isTrue();
    }

    @Test
    void aCopyFromBeforeTheRetentionWasShortenedDoesNotUndoThat() throws IOException {
        review(catalog, 30);
        other.merge(catalog.asLeftover());
        other.finish(submission("expired here", 1));
        review(catalog, 7);
        catalog.takeOver();

        catalog.merge(other.asLeftover());
        assertThat(review(catalog, 7)).isEqualTo(Duration.ofDays(7));

        other.merge(catalog.asLeftover());
        review(other, 90);
        catalog.merge(other.asLeftover());
        assertThat(review(catalog, 7))
                .as("after a copy that has lengthened it since")
                .isEqualTo(Duration.ofDays(90));
    }

    @Test
    void aKeyOfTwoJobsFindsEachAndRefusesAThird() throws IOException {
        String own = catalog.finish(submission("key", 1));
        String theirs = other.finish(submission("key", 2));

        catalog.merge(other.asLeftover());

        assertThat(catalog.finish(submission("key", 1))).isEqualTo(own);
        assertThat(catalog.finish(submission("key", 2))).isEqualTo(theirs);
        assertThatThrownBy(() -> catalog.finish(submission("key", 3))).isInstanceOf(ConflictException.class);
    }

    @ParameterizedTest
    @CsvSource({"0, 40", "40, 0"})
    void everyJobKeepsItsAgeWhicheverClockIsAhead(int ownDays, int otherDays) throws IOException {
        setUptime(catalog, Duration.ofDays(ownDays));
        setUptime(other, Duration.ofDays(otherDays));
        String older = other.finish(submission("older", 1));
        other.pass(Duration.ofMinutes(30));
        String own = catalog.finish(submission("own", 2));
        catalog.pass(Duration.ofMinutes(10));

        // The job is passed on twice, so that the second merge must go by what the first has stored.
        try (TestLedger between = TestLedger.form(root.resolve("between"), LIMITS)) {
            setUptime(between, Duration.ofDays(7));
            between.merge(other.asLeftover());
            catalog.merge(between.asLeftover());
        }
        catalog.takeOver();

        catalog.pass(Duration.ofMinutes(28));
        assertThat(List.of(older, own)).allMatch(catalog::holds);
        catalog.pass(Duration.ofMinutes(4));
        assertThat(List.of(older, own)).filteredOn(catalog::holds).containsExactly(own);
        catalog.pass(Duration.ofMinutes(20));
        assertThat(catalog.lead.sizes("")).containsOnlyKeys("clock/uptime", "clock/forgotten");
    }

    @Test
    void otherEndingsExpireWithTheirJob() throws IOException {
        endInBoth();
        catalog.merge(other.asLeftover());
        catalog.takeOver();
        catalog.pass(Duration.ofMinutes(62));
        assertThat(catalog.lead.sizes("")).containsOnlyKeys("clock/uptime", "clock/forgotten");
    }

    @ParameterizedTest
    @CsvSource({"2, 90, 90", "90, 2, 90"})
    void theLongerRetentionCounts(int ownDays, int otherDays, int keptDays) throws IOException {
        review(catalog, ownDays);
        review(other, otherDays);
        catalog.merge(other.asLeftover());
        catalog.takeOver();
        assertThat(review(catalog, ownDays)).isEqualTo(Duration.ofDays(keptDays));
    }

    @Test
    void aJobThatIsNotWholeKeepsTheLeftoverButNotTheOtherJobs() throws IOException {
        String broken = other.finish(submission("broken", 1));
        String whole = other.finish(submission("whole", 2));
        other.lead.write(Map.of(), Set.of(JobKeys.RESULT + broken)).join();

        assertThat(catalog.merge(other.asLeftover())).get().asString().contains("1 of its jobs", broken);

        assertThat(List.of(broken, whole)).filteredOn(catalog::holds).containsExactly(whole);
    }

    @Test
    void anIdOfTheFirstReleaseThatNamesOtherFilesKeepsTheLeftover() throws IOException {
        writeFirstVersion(catalog, "same", "main", 1);
        writeFirstVersion(other, "same", "main", 2);
        assertThat(catalog.merge(other.asLeftover())).isEmpty();

        writeFirstVersion(catalog, "reused", "main", 3);
        writeFirstVersion(other, "reused", "other", 3);
        assertThat(catalog.merge(other.asLeftover())).get().asString().contains("reused", "other files");
    }

    private static void writeFirstVersion(TestLedger ledger, String id, String main, long sequence) {
        byte[] record = Records.write(new StoredJob.VersionOne(
                id, id, "ada", "main", CheckOptions.DEFAULT, main, Map.of(), Map.of(), sequence, 0));
        record[0] = 1;
        ledger.lead.write(Map.of(JobKeys.JOB + id, record), Set.of()).join();
        ledger.takeOver();
    }

    private static void complete(TestLedger ledger, Submission submission) {
        answer(ledger, submission, Status.COMPLETE);
    }

    private static JobRecord answer(TestLedger ledger, Submission submission, Status status) {
        LedgerEntry entry = ledger.open(submission);
        ledger.jobs.end(entry, new JobEnding(status, Packed.ofValue("verdicts"), Packed.ofValue("result")));
        ledger.await(entry.ended());
        return entry.job();
    }

    private JobRecord endInBoth() {
        LedgerEntry entry = catalog.open(submission("both", 1));
        catalog.end(entry, Status.CANCELLED, "here");
        other.end(other.open(submission("both", 1)), Status.FAILED, "there");
        return entry.job();
    }

    private static void setUptime(TestLedger ledger, Duration uptime) {
        ledger.lead
                .write(Map.of(UptimeClock.KEY, Records.write(uptime.toMillis())), Set.of())
                .join();
        ledger.takeOver();
    }

    private static Duration review(TestLedger ledger, int givenDays) {
        Peer member = ledger.self;
        ledger.retention.hear(member, Duration.ofDays(givenDays).toMillis());
        return ledger.retention.review(List.of(member)).orElseThrow();
    }

    private static String errorOf(Packed result) {
        return ((Result.Unanswered) result.unpack(Result.class)).error();
    }

    private static Submission submission(String key, int content) {
        Sources sources = new Sources("main", Map.of("main", new byte[] {(byte) content}));
        return new Submission(key, "ada", "main", sources, CheckOptions.DEFAULT);
    }
}
