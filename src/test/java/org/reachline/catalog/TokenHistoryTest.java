package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.testing.KnownIssue;

/** For a long run, set {@code -Dreachline.histories.count}. */
@Timeout(400)
class TokenHistoryTest {
    static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("reachline.histories.count", 2));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noRevokedTokenReturnsAndNoOtherEndsWhileTheCatalogHasLostNothing(long seed, @TempDir Path root)
            throws Exception {
        try (TokenHistory history = new TokenHistory(root, seed, false)) {
            for (TokenHistory.Step step : history.plan()) {
                history.take(step);

                assertThat(history.admitted())
                        .as("seed %d, after %s", seed, history.steps)
                        .doesNotContainAnyElementsOf(history.revoked)
                        .matches(admitted -> admitted.containsAll(history.promised), "has all of " + history.promised);
            }
            assertThat(history.clients.failures).isEmpty();
        }
    }

    @Test
    void noRevokedTokenReturnsWithTheOriginalFoldersOfAllMembers(@TempDir Path root) throws Exception {
        try (TokenHistory history = new TokenHistory(root, 1, false)) {
            history.rollBackAll(false);
            history.acceptTheLoss();

            assertThat(history.admitted()).isEmpty();
        }
    }

    @Test
    void noRevokedTokenReturnsWithSnapshotsOfAllDisksOnMachinesThatStayedUp(@TempDir Path root) throws Exception {
        try (TokenHistory history = new TokenHistory(root, 1, true)) {
            history.rollBackAll(true);
            history.acceptTheLoss();

            assertThat(history.admitted()).isEmpty();
        }
    }

    @Test
    @KnownIssue(
            because = "nothing on such disks has heard of the revocation, or shows their age",
            failsWith = "Expecting empty but was: [\"ada0\"]")
    void noRevokedTokenReturnsWithSnapshotsOfAllDisks(@TempDir Path root) throws Exception {
        try (TokenHistory history = new TokenHistory(root, 1, false)) {
            history.rollBackAll(true);

            assertThat(history.admitted()).isEmpty();
        }
    }
}
