package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Status;
import org.reachline.cluster.Submission;
import org.reachline.cluster.protocol.JobEnding;
import org.reachline.cluster.protocol.Packed;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.RetentionLimits;

/** Two catalogs take, end and expire the same few checks over and over, and are merged into each other at random times. */
@Timeout(300)
class MergeHistoryTest {
    private static final Duration RETENTION = Duration.ofSeconds(60);
    private static final Duration TICK = Duration.ofSeconds(10);

    /** For each ending's text, the dates of the submissions that its job stood for when it ended. */
    private final SetMultimap<String, Long> endedBy = HashMultimap.create();

    /**
     * What a catalog owes its clients.
     *
     * @param owedUntil for each ending's text, the time until which it must be had
     * @param joined for each job, the dates of the submissions that it has stood for in earlier merges
     */
    private record Side(TestLedger ledger, Map<String, Long> owedUntil, SetMultimap<String, Long> joined) {
        Side(TestLedger ledger) {
            this(ledger, new HashMap<>(), HashMultimap.create());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 5, 7})
    void noEndingGoesEarlyAndNoSubmissionIsEndedByAnother(long seed, @TempDir Path root) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        try (TestLedger first = TestLedger.form(root.resolve("first"), RetentionLimits.of(RETENTION));
                TestLedger second = TestLedger.form(root.resolve("second"), RetentionLimits.of(RETENTION))) {
            List<Side> sides = List.of(new Side(first), new Side(second));
            for (int step = 0; step < 400; step++) {
                int chosen = random.nextInt(2);
                Side side = sides.get(chosen);
                sides.forEach(each -> each.ledger().wallMillis++);
                switch (random.nextInt(7)) {
                    case 0 -> side.ledger().open(submission(random.nextInt(4)));
                    case 1 -> end(side, submission(random.nextInt(4)), random.nextBoolean(), "ending " + step);
                    case 2 -> merge(sides.get(1 - chosen), side);
                    case 3 -> side.ledger().takeOver();
                    default -> sides.forEach(each -> each.ledger().pass(TICK));
                }
                for (Side each : sides) {
                    each.joined().keySet().removeIf(id -> !each.ledger().holds(id));
                    assertThat(hidingResultsIn(each.ledger()))
                            .as("step %d", step)
                            .isEmpty();
                    each.owedUntil().values().removeIf(time -> time <= each.ledger().monotonicMillis);
                    assertThat(each.owedUntil().keySet()).as("step %d", step).isSubsetOf(endingsIn(each.ledger()));
                }
            }
        }
    }

    private void end(Side side, Submission submission, boolean complete, String text) {
        TestLedger ledger = side.ledger();
        LedgerEntry entry = ledger.open(submission);
        if (!entry.ended().isDone()) {
            ledger.jobs.end(
                    entry,
                    new JobEnding(
                            complete ? Status.COMPLETE : Status.CANCELLED, Packed.ofValue(text), Packed.ofValue(text)));
            ledger.await(entry.ended());
            endedBy.put(text, entry.job().submittedMillis());
            endedBy.putAll(text, side.joined().get(entry.job().id()));
            side.owedUntil().put(text, ledger.monotonicMillis + RETENTION.toMillis());
        }
    }

    private void merge(Side from, Side into) throws IOException {
        List<LedgerEntry> before = into.ledger()
                .jobs
                .newest()
                .filter(entry -> !entry.ended().isDone())
                .toList();
        noteSubmissions(into, into);
        List<String> endedForGood = from.ledger()
                .jobs
                .newest()
                .map(LedgerEntry::job)
                .filter(theirs -> into.joined().containsEntry(theirs.id(), theirs.submittedMillis()))
                .map(JobRecord::id)
                .filter(id -> before.stream().noneMatch(open -> open.job().id().equals(id)))
                .toList();

        assertThat(into.ledger().merge(from.ledger().asLeftover())).isEmpty();

        into.owedUntil().putAll(from.owedUntil());
        assertThat(endedForGood)
                .allMatch(
                        id -> into.ledger().jobs.find(id).orElseThrow().ended().isDone());
        for (LedgerEntry open : before) {
            assertThat(open.ended().isDone())
                    .isEqualTo(from.ledger()
                            .jobs
                            .find(open.job().id())
                            .filter(theirs -> theirs.ended().isDone()
                                    && theirs.job().submittedMillis()
                                            == open.job().submittedMillis())
                            .isPresent());
        }
        assertThat(completeIn(from))
                .allMatch(id -> completeIn(into).contains(id)
                        || before.stream().anyMatch(open -> open.job().id().equals(id)));
        from.ledger().jobs.newest().filter(theirs -> !theirs.ended().isDone()).forEach(theirs -> {
            LedgerEntry now = into.ledger().jobs.find(theirs.job().id()).orElseThrow();
            if (now.ended().isDone() && now.ended().join().status() == Status.CANCELLED) {
                assertThat(endingsOf(now, into.ledger()))
                        .anyMatch(
                                text -> endedBy.containsEntry(text, theirs.job().submittedMillis()));
            }
        });
        noteSubmissions(from, into);
    }

    private static void noteSubmissions(Side from, Side into) {
        from.ledger()
                .jobs
                .newest()
                .map(LedgerEntry::job)
                .forEach(job -> into.joined().put(job.id(), job.submittedMillis()));
    }

    private static Stream<JobRecord> hidingResultsIn(TestLedger ledger) {
        return ledger.jobs
                .newest()
                .filter(entry -> entry.ended().isDone() && entry.ended().join().status() != Status.COMPLETE)
                .map(LedgerEntry::job)
                .filter(job -> ledger.jobs.endings().otherEndRecords(job).stream()
                        .anyMatch(end -> end.status() == Status.COMPLETE));
    }

    private static List<String> completeIn(Side side) {
        return side.ledger()
                .jobs
                .newest()
                .filter(entry -> entry.ended().isDone() && entry.ended().join().status() == Status.COMPLETE)
                .map(entry -> entry.job().id())
                .toList();
    }

    private static List<String> endingsIn(TestLedger ledger) {
        return ledger.jobs
                .newest()
                .flatMap(entry -> endingsOf(entry, ledger).stream())
                .toList();
    }

    private static List<String> endingsOf(LedgerEntry entry, TestLedger ledger) {
        JobEndings endings = ledger.jobs.endings();
        return Stream.concat(
                        entry.ended().isDone() ? Stream.of(endings.result(entry.job())) : Stream.empty(),
                        IntStream.range(0, endings.otherEndRecords(entry.job()).size())
                                .mapToObj(index ->
                                        endings.otherResult(entry.job(), index).orElseThrow()))
                .map(result -> result.unpack(String.class))
                .toList();
    }

    private static Submission submission(int key) {
        return new Submission(
                "key-" + key, "ada", "main", new Sources("main", Map.of("main", new byte[1])), CheckOptions.DEFAULT);
    }
}
