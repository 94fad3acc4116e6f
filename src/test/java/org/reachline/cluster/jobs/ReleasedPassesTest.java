package org.reachline.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.catalog.disk.Copy;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.cluster.protocol.Packed;
import org.reachline.model.task.JudgingRules;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReleasedFiles;

/** A pass that a released version stored is undecided if the rules that bear on it have changed, and stands otherwise. */
@Timeout(120)
class ReleasedPassesTest {
    @TempDir
    Path folder;

    /** Among them are a time lock, a wrong import, a misread net and a faulty comparison that were called ok. */
    @ParameterizedTest
    @CsvSource({
        "22f48e5-catalog.zip, 27931",
        "22f48e5-doubts.zip, 26100",
        "22f48e5-misread.zip, 25400",
        "a1a7b0c7-passes.zip, 24010"
    })
    void nothingThatEarlierEnginesHaveJudgedIsAPassAndAllElseIsAsItWasStored(String archive, int port)
            throws IOException {
        try (TestLedger ledger = open(archive, port)) {
            List<JobRecord> complete = ledger.jobs
                    .newest()
                    .filter(entry -> entry.ended().join().status() == Status.COMPLETE)
                    .map(LedgerEntry::job)
                    .toList();
            assertThat(complete).hasSizeGreaterThan(1);
            for (JobRecord job : complete) {
                Result stored = stored(ledger, job);
                int exitCode = Findings.of(stored).isEmpty() ? ExitCode.NO_VERDICT : ExitCode.FOUND;
                assertJudged(ledger, job.model(), exitCode, exitCode, OutdatedPasses.VERDICT);
                ReleasedFiles.assertIsAsReleased(
                        ledger.jobs.endings().result(job).unpack(Result.class), stored);
            }
        }
    }

    @Test
    void mergedPassesOfAnEarlierReleaseAreUndecidedAndItsFindingsStand() throws IOException {
        ReleasedFiles.unpack("ca673bfc-set-aside.zip", folder);
        try (TestLedger ledger = TestLedger.form(folder.resolve("new"), LedgerLimits.DEFAULT)) {
            ledger.merge(ledger.contentsOf(new Copy(folder.resolve("n1/catalog/set-aside/1/1"))));

            assertJudged(ledger, "clean.tnces", ExitCode.NO_VERDICT, ExitCode.NO_VERDICT, OutdatedPasses.VERDICT);
            assertJudged(ledger, "stuck.tnces", ExitCode.FOUND, ExitCode.FOUND, OutdatedPasses.VERDICT);
            assertJudged(ledger, "clean.pnml", ExitCode.NO_VERDICT, ExitCode.NO_VERDICT, OutdatedPasses.VERDICT);
            assertJudged(ledger, "compared.tnces", ExitCode.NO_VERDICT, ExitCode.NO_VERDICT, OutdatedPasses.VERDICT);
            assertJudged(ledger, "known.tnces", ExitCode.FOUND, ExitCode.NO_VERDICT, OutdatedPasses.VERDICT);
        }
    }

    /** The exit codes are those of {@code --new-only}, as if only some rules had been mended since. It passes no job without a comparison. */
    @ParameterizedTest
    @CsvSource({"0, 0, 0, 0", "1, 0, 3, 0", "0, 1, 0, 3", "1, 1, 3, 3"})
    void aMendedReaderOrComparisonLeavesTheOtherPassesStanding(
            int readerAge, int comparisonAge, int ofNet, int ofComparison) throws IOException {
        JudgingRules now = JudgingRules.CURRENT;
        JudgingRules then =
                new JudgingRules(now.engines(), now.pnmlReader() - readerAge, now.comparison() - comparisonAge);
        ReleasedFiles.unpack("ca673bfc-set-aside.zip", folder);
        try (TestLedger ledger = TestLedger.form(folder.resolve("new"), LedgerLimits.DEFAULT)) {
            ledger.merge(ledger.contentsOf(new Copy(folder.resolve("n1/catalog/set-aside/1/1"))));

            assertThat(Stream.of("clean.tnces", "stuck.tnces", "clean.pnml", "compared.tnces", "known.tnces")
                            .map(model -> asJudgedBy(then, ledger, job(ledger, model))))
                    .extracting(ExitCode::of, ExitCode::ofNewFindings)
                    .containsExactly(
                            tuple(0, ExitCode.NO_VERDICT),
                            tuple(1, 1),
                            tuple(ofNet, ExitCode.NO_VERDICT),
                            tuple(0, ofComparison),
                            tuple(1, ofComparison));
        }
    }

    /** The first number is that of a build between two releases. The second is that of 0.6.0, which passed new cycles in no time. */
    @ParameterizedTest
    @ValueSource(ints = {4, 6})
    void aComparisonByEarlierRulesIsNoPass(int rules) throws IOException {
        ReleasedFiles.unpack("ca673bfc-set-aside.zip", folder);
        try (TestLedger ledger = TestLedger.form(folder.resolve("new"), LedgerLimits.DEFAULT)) {
            ledger.merge(ledger.contentsOf(new Copy(folder.resolve("n1/catalog/set-aside/1/1"))));

            Result shown = asJudgedBy(
                    new JudgingRules(JudgingRules.CURRENT.engines(), 4, rules), ledger, job(ledger, "compared.tnces"));

            assertThat(ExitCode.ofNewFindings(shown)).isEqualTo(ExitCode.NO_VERDICT);
        }
    }

    private static Result asJudgedBy(JudgingRules rules, TestLedger ledger, JobRecord job) {
        Result stored = stored(ledger, job);
        EndRecord end = new EndRecord(Status.COMPLETE, 0, 0, Packed.ofValue(JobOutline.of(stored, null)), 0, rules);
        OutdatedPasses outdated =
                new OutdatedPasses(asked -> ledger.jobs.spec(asked).sources());
        Result shown = outdated.amended(job, end, Packed.ofCargo(stored)).unpack(Result.class);
        assertThat(outdated.amended(job, end).verdicts().unpack(JobOutline.class))
                .isEqualTo(JobOutline.of(shown, null));
        return shown;
    }

    @Test
    void aQueryThatWasStoredWithoutItsMarkIsNoCheck() throws IOException {
        try (TestLedger ledger = open("22f48e5-misread.zip", 25400)) {
            assertThat(ledger.jobs.newest().map(LedgerEntry::job).filter(ledger.jobs::isQuery))
                    .extracting(JobRecord::model)
                    .containsExactly("asked.tnces");
        }
    }

    private static void assertJudged(
            TestLedger ledger, String model, int exitCode, int newOnlyExitCode, String... undecided) {
        JobRecord job = job(ledger, model);
        Result.Complete result = ledger.jobs.endings().result(job).unpack(Result.Complete.class);

        assertThat(ExitCode.of(result)).as(model).isEqualTo(exitCode);
        assertThat(ExitCode.ofNewFindings(result)).as(model).isEqualTo(newOnlyExitCode);
        assertThat(result.undecidedNames()).containsExactly(undecided);
        assertThat(ledger.jobs.endings().endRecord(job).verdicts().unpack(JobOutline.class))
                .isEqualTo(JobOutline.of(result, null));
    }

    private static Result stored(TestLedger ledger, JobRecord job) {
        return Records.read(Records.get(ledger.lead, JobKeys.RESULT + job.id()), Packed.class)
                .unpack(Result.class);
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
