package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;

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

    /**
     * What a catalog owes its clients.
     *
     * @param owedUntil for each ending's text, the time until which it must be had
     *
     */
    private record Side(TestLedger ledger, Map<String, Long> owedUntil) {
        Side(TestLedger ledger) {
            this(ledger, new HashMap<>());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 5, 7})
    void noEndingGoesEarlyOrChangesAndNoJobIsEndedButByItsOwnAnswer(long seed, @TempDir Path root) throws IOException {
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

            side.owedUntil().put(text, ledger.monotonicMillis + RETENTION.toMillis());
        }
    }

    private static void merge(Side from, Side into) throws IOException {
        Map<String, Long> shown = into.ledger().asLeftover().fingerprints(JobKeys.RESULT);
        List<LedgerEntry> before = into.ledger()
                .jobs
                .newest()
                .filter(entry -> !entry.ended().isDone())
                .toList();

        assertThat(into.ledger().merge(from.ledger().asLeftover())).isEmpty();

        into.owedUntil().putAll(from.owedUntil());
        assertThat(into.ledger().asLeftover().fingerprints(JobKeys.RESULT)).containsAllEntriesOf(shown);
        assertThat(from.ledger().jobs.newest())
                .allMatch(theirs -> into.ledger().holds(theirs.job().id()));
        for (LedgerEntry open : before) {
            assertThat(open.ended().isDone())
                    .isEqualTo(from.ledger()
                            .jobs
                            .find(open.job().id())
                            .filter(theirs -> theirs.ended().isDone()
                                    && theirs.ended().join().status() == Status.COMPLETE
                                    && theirs.job().submittedMillis()
                                            == open.job().submittedMillis())
                            .isPresent());
        }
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
