package org.reachline.check.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.reachline.testing.UndecidedResults.withOpenTimeLock;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.check.RevisionComparison;
import org.reachline.check.Status;
import org.reachline.cli.exit.ExitCode;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.cluster.protocol.JobOutline;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Comparisons;
import org.reachline.testing.Models;

/** No report and no exit code takes a result with something undecided for a pass. */
final class UndecidedReportsTest {
    private static final String HEALTHY = """
            module Lamp { place lit = 1  transition flash : lit[2, inf] -> lit }
            configuration Cell { instance lamp : Lamp }
            """;
    private static final String LOCKED = HEALTHY.replace("-> lit", "-> lit  transition hum : lit -> lit");
    private static final String VIOLATING = HEALTHY.replace(": Lamp", ": Lamp  invariant dark : not lamp.lit");

    @TempDir
    Path data;

    @Test
    void itHasNoVerdictUnlessItHasAFinding() {
        assertThat(ExitCode.of(check(HEALTHY))).isEqualTo(ExitCode.CLEAN);
        assertThat(ExitCode.of(undecided(HEALTHY))).isEqualTo(ExitCode.NO_VERDICT);
        assertThat(ExitCode.of(undecided(VIOLATING))).isEqualTo(ExitCode.FOUND);
    }

    @Test
    void everyFormSaysWhatIsUndecided() {
        Result result = undecided(HEALTHY);

        assertThat(TextReport.of(result, () -> Models.parse(HEALTHY)))
                .startsWith("model: UNDECIDED: no_time_lock in Cell")
                .contains("1 state", "memory is short")
                .doesNotContain("ok");
        assertThat(new String(
                        JUnitReport.toXml(List.of(JUnitReport.of(result, () -> Models.parse(HEALTHY), false))), UTF_8))
                .contains("errors=\"1\"", "property no_time_lock in Cell");
        assertThat(Json.read(Json.write(result).getBytes(UTF_8), Result.class)).isEqualTo(result);
        assertThat(JobOutline.of(result, null).undecided()).containsExactly("no_time_lock in Cell");
    }

    @Test
    void aComparisonIsUnsureBesideAKnownFinding() {
        Result compared = compare(undecided(VIOLATING), VIOLATING, check(VIOLATING), VIOLATING);

        assertThat(ExitCode.ofNewFindings(compared)).isEqualTo(ExitCode.NO_VERDICT);
        assertThat(AgainstText.news(compared)).contains("model: UNSURE: undecided: no_time_lock in Cell");
    }

    @Test
    void whatIsUndecidedIsNeitherFixedNorSurelyNew() {
        RevisionComparison mended =
                compare(undecided(HEALTHY), HEALTHY, check(LOCKED), LOCKED).against();
        RevisionComparison broken =
                compare(check(LOCKED), LOCKED, undecided(HEALTHY), HEALTHY).against();

        assertThat(mended.fixed()).isEmpty();
        assertThat(mended.unchecked()).containsExactly("no_time_lock in Cell");
        assertThat(broken.verdict(Status.COMPLETE)).isEqualTo(RevisionComparison.Verdict.UNSURE);
    }

    private static Result compare(Result result, String text, Result old, String oldText) {
        return Comparisons.compared(result, old, Models.sources(text).withAgainst(Models.sources(oldText)));
    }

    private Result undecided(String text) {
        return withOpenTimeLock(check(text), "Cell");
    }

    private Result check(String text) {
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            return checker.check("model", () -> ModelReader.parse(Models.sources(text)), CheckOptions.DEFAULT)
                    .result()
                    .join();
        }
    }
}
