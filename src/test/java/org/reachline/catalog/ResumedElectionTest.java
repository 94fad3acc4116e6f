package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Survey;

class ResumedElectionTest {
    @TempDir
    Path root;

    /** A recovery's source is admitted in the term that it started in, if the others answer within a second. */
    @Test
    void aMemberThatIsAdmittedLateAndInItsOwnTermLeadsWithoutAnotherRun() throws IOException {
        AtomicBoolean admits = new AtomicBoolean();
        AtomicInteger admissions = new AtomicInteger();
        Function<Survey, Optional<Floor>> admission = survey -> {
            if (!admits.get()) {
                return Optional.empty();
            }
            admissions.incrementAndGet();
            return Optional.of(new Floor(survey.own().term(), survey.own().last()));
        };
        try (TestGroup group = new TestGroup(root, 1, TestGroup.QUICK, admission)) {
            group.assertStalls();

            admits.set(true);

            assertThat(group.leader()).isEqualTo("a");
            assertThat(admissions).hasValue(1);
        }
    }
}
