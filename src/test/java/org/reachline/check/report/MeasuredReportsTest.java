package org.reachline.check.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.task.CheckOptions;
import org.reachline.testing.Comparisons;
import org.reachline.testing.Models;

final class MeasuredReportsTest {
    private static final String PRESS = """
            module Press { place up = 1, down  transition close : up[1, 1] -> down  transition open : down[2, 5] -> up }
            configuration Day { instance p : Press  instance q : Press  instance r : Press }
            property stroke : p.down leads to p.up
            """;

    @TempDir
    private Path data;

    @Test
    void junitGivesALongestTime() {
        JUnitReport report = JUnitReport.of(check(PRESS), () -> Models.parse(PRESS), false);

        assertThat(new String(JUnitReport.toXml(List.of(report)), UTF_8))
                .containsPattern("property stroke\"[^>]*><system-out>value: 5</system-out>");
    }

    @Test
    void aComparisonSaysThatALongestTimeHasGrownButNotThatItHasShrunk() {
        String slower = PRESS.replace("[2, 5]", "[2, 7]");

        assertThat(compared(PRESS, slower)).contains("no new finding, but 1 GROWN value", "Grown: stroke, from 5 to 7");
        assertThat(compared(slower, PRESS)).contains("nothing new").doesNotContain("Grown");
    }

    @Test
    void aChangedKeepShowsWhatChanged() {
        String kept = PRESS + "switch again : Day -> Day keep p, q";

        assertThat(compared(kept, kept.replace("p, q", "p, r")))
                .contains("changed switch again: it no longer keeps q, now keeps r");
    }

    @Test
    void oneTraceIsShownOnceWithAllItsFindings() {
        String text =
                Models.PUSHER + "property fresh : AG not (in Slow and ctl.worn)\nproperty moving : AG not deadlock\n";

        assertThat(TextReport.of(check(text), () -> Models.parse(text)))
                .containsOnlyOnce("Places changed")
                .contains(
                        "switch derate to Slow",
                        "The same steps show: Property fresh fails",
                        "The same steps show: Property moving fails");
    }

    @Test
    void aLastStateIsNotCutShort() {
        String text = IntStream.range(0, 30)
                .mapToObj(index -> "instance l" + index + " : Lamp")
                .collect(Collectors.joining(
                        "\n",
                        "module Lamp { place lit = 1 }\nconfiguration Hall {",
                        "}\nproperty dark : AG not l0.lit"));

        assertThat(TextReport.of(check(text), () -> Models.parse(text))).containsPattern("Hall: l0.lit, .*l29.lit");
    }

    private String compared(String old, String revised) {
        Result result = Comparisons.compared(
                check(revised), check(old), Models.sources(revised).withAgainst(Models.sources(old)));
        return TextReport.of(result, () -> Models.parse(revised));
    }

    private Result check(String text) {
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            return checker.check("m", () -> ModelReader.parse(Models.sources(text)), CheckOptions.DEFAULT)
                    .result()
                    .join();
        }
    }
}
