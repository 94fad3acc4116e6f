package org.reachline.cluster.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Job;
import org.reachline.check.Status;
import org.reachline.decide.Decider;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.ParsedModel;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.store.Store;

/** Real threads that poll, under a local check's scheduler. */
@Timeout(300)
class LocalTurnsTest {
    @Test
    void aProofThatGainsNothingIsParkedForAnUntriedModelAndGoesOnWhereItWas(@TempDir Path data) throws Exception {
        AtomicInteger starts = new AtomicInteger();
        CompletableFuture<Void> firstIsAtWork = new CompletableFuture<>();
        Decider endsOnceAnotherHasRun = (_, _) -> {
            starts.incrementAndGet();
            firstIsAtWork.complete(null);
            while (starts.get() == 1) {
                Interruption.poll();
            }
        };
        CheckOptions options = CheckOptions.DEFAULT.withVerdictsOnly(true);
        try (LocalChecker checker = new LocalChecker(data, Store.NONE, 1, 64 << 20, List.of(endsOnceAnotherHasRun))) {
            Job first = checker.check("first", () -> line(5_000), options);
            AtomicInteger stalest = new AtomicInteger();
            first.watchStaleness(staleness -> stalest.accumulateAndGet(staleness, Math::max));
            firstIsAtWork.get();
            Job second = checker.check("second", () -> line(5_001), options);

            assertThat(second.result().get().status()).isEqualTo(Status.COMPLETE);
            assertThat(first.result().get().status()).isEqualTo(Status.COMPLETE);
            assertThat(stalest).hasPositiveValue();
            assertThat(starts).hasValue(2);
        }
    }

    /** It looks too large to be counted before its proofs have ended. */
    private static ParsedModel line(int delay) {
        return ModelReader.parse(new Sources(
                "m.tnces",
                Map.of(
                        "m.tnces",
                        IntStream.range(0, 101)
                                .mapToObj(step -> "place p%d%s  transition t%d : p%d[%d, %d] -> p%d "
                                        .formatted(
                                                step,
                                                step == 0 ? " = 1" : "",
                                                step,
                                                step,
                                                delay + step,
                                                delay + step,
                                                (step + 1) % 101))
                                .collect(joining("", "module M { ", "} configuration C { instance m : M }"))
                                .getBytes(UTF_8))));
    }
}
