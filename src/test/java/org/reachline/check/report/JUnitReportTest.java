package org.reachline.check.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.testing.Models;

class JUnitReportTest {
    @Test
    void halfACharacterInAMessageIsReplaced() {
        assertThat(reportOf("half " + "😀".charAt(0) + " whole 😀")).contains("half \uFFFD whole ");
    }

    @Test
    void theRootHasOnlyTheAttributesOfJenkinsSchema() {
        assertThat(reportOf("bad")).contains("<testsuites name=\"reachline\" tests=\"1\" failures=\"0\" errors=\"1\">");
    }

    @Test
    void jobsOfOnePathAreToldApartByTheirIds() {
        List<JUnitReport> reports = Stream.of("line one", "line two", "cell three")
                .map(names -> names.split(" ", 2))
                .map(names -> JUnitReport.of(
                        new Result.Unanswered(names[0], names[1], Status.INVALID, "bad"),
                        () -> Models.parse(Models.PUSHER),
                        false))
                .toList();

        assertThat(new String(JUnitReport.toXml(reports), UTF_8))
                .contains("classname=\"line (job one)\"", "classname=\"line (job two)\"", "classname=\"cell\"");
    }

    private static String reportOf(String error) {
        JUnitReport report = JUnitReport.of(
                new Result.Unanswered("m", "job", Status.INVALID, error), () -> Models.parse(Models.PUSHER), false);
        return new String(JUnitReport.toXml(List.of(report)), UTF_8);
    }
}
