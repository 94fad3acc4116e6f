package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.FolderStore;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

/** An old model that a check could not decide gets only a short check for the next revisions. */
final class UndecidedOldModelsTest {
    private static final Sources OLD = Models.sources("module M { place a } configuration A { instance m : M }");
    private static final CheckOptions MINUTE = CheckOptions.DEFAULT.within(60_000);
    private static final Result FAILED = new Result.Unanswered("old", "job", Status.FAILED, MINUTE.timeLimitError());
    private static final Result FAILED_SOON = new Result.Unanswered("old", "job", Status.FAILED, "too short");

    private Store store;
    private Instant now = Instant.EPOCH;

    @BeforeEach
    void failOnce(@TempDir Path folder) {
        store = new FolderStore(folder, FolderStore.DEFAULT_LIMIT_BYTES);
        UndecidedOldModels.Plan first = plan(OLD, MINUTE, 1);
        assertThat(first.options()).isEqualTo(MINUTE);
        assertThat(first.finish().apply(FAILED).join()).isEqualTo(FAILED);
    }

    @Test
    void theNextCheckIsShortAndEndsInTheRememberedResult() {
        UndecidedOldModels.Plan next = plan(OLD, MINUTE, 1);

        assertThat(next.options().timeLimitMillis()).isEqualTo(2_000);
        assertThat(next.finish().apply(FAILED_SOON).join()).isEqualTo(FAILED);
    }

    @Test
    void aVerdictThatTheShortCheckFindsCounts(@TempDir Path data) {
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            Result decided = checker.check("old", () -> ModelReader.parse(OLD), MINUTE)
                    .result()
                    .join();

            assertThat(plan(OLD, MINUTE, 1).finish().apply(decided).join()).isSameAs(decided);
        }
    }

    @Test
    void anotherModelOtherLimitsOrAnotherDayGetAFullCheck() {
        CheckOptions longer = CheckOptions.DEFAULT.within(90_000);
        assertThat(plan(OLD, longer, 1).options()).isEqualTo(longer);
        assertThat(plan(OLD, MINUTE.withMaxStates(5), 1).options().timeLimitMillis())
                .isEqualTo(60_000);
        assertThat(plan(OLD, MINUTE, 2).options()).isEqualTo(MINUTE);
        assertThat(plan(Models.sources("module M { place b } configuration A { instance m : M }"), MINUTE, 1)
                        .options())
                .isEqualTo(MINUTE);

        now = now.plus(Duration.ofDays(1));
        assertThat(plan(OLD, MINUTE, 1).options()).isEqualTo(MINUTE);
    }

    @Test
    void aCancelledCheckIsNotRemembered() {
        plan(OLD, MINUTE, 2)
                .finish()
                .apply(Result.Unanswered.cancelled("old", "job"))
                .join();

        assertThat(plan(OLD, MINUTE, 2).options()).isEqualTo(MINUTE);
    }

    private UndecidedOldModels.Plan plan(Sources old, CheckOptions options, long memoryBytes) {
        return new UndecidedOldModels(store, memoryBytes, Runnable::run, () -> now)
                .plan(() -> old, options)
                .join();
    }
}
