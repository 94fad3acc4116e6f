package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.check.Undecided;
import org.reachline.check.report.AgainstText;
import org.reachline.model.Location;
import org.reachline.testing.Comparisons;
import org.reachline.testing.Models;

/** The old model's check is complete, but has left a property undecided. */
final class UndecidedOldModelTest {
    private static final String LINE = """
            module Press { place idle = 1, busy
              transition start : idle[1, 1] -> busy  transition finish : busy[%d, %1$d] -> idle }
            configuration A { instance press : Press  %s }
            property quick : press.busy leads to press.idle within 5
            """;

    @TempDir
    Path folder;

    @Test
    void aValueThatCannotBeComparedIsRemarkedOn() {
        assertThat(firstLine(LINE.formatted(4, ""))).isEqualTo("no new finding, but the old model has NO VERDICT");
    }

    @Test
    void anotherFindingIsStillNew() {
        assertThat(firstLine(LINE.formatted(4, "invariant rests : press.idle"))).isEqualTo("NEW: A.rests");
    }

    private String firstLine(String revised) {
        String old = LINE.formatted(2, "");
        try (RevisionGate gate = new RevisionGate(folder)) {
            Result result = Comparisons.compared(
                    gate.check(revised),
                    leavingUndecided((Result.Complete) gate.check(old), "quick"),
                    Models.sources(revised).withAgainst(Models.sources(old)));
            return AgainstText.verdict(result.against(), result.status());
        }
    }

    private static Result leavingUndecided(Result.Complete whole, String name) {
        return whole.with(
                whole.properties().stream()
                        .filter(one -> !one.name().equals(name))
                        .toList(),
                List.of(new Undecided(name, null, new Location("old", 1, 1), "the time limit is over")),
                null);
    }
}
