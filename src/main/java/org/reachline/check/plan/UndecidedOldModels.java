package org.reachline.check.plan;

import com.google.common.primitives.Bytes;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.Undecided;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.JudgingRules;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Store;

/**
 * Remembers for a day which old models a check could not decide, so that each further revision does not wait for the same limit.
 * Thread-safe.
 *
 * <p>Such a model gets only a short check, which finds a verdict that the store has gained since. Otherwise its remembered result
 * stands. That can make a comparison unsure, but passes nothing that the check itself would not have.
 */
public final class UndecidedOldModels {
    private static final String KIND = "undecided old model 1 ";
    private static final String WHAT = "the undecided result of an old model";
    private static final Duration REMEMBERED = Duration.ofDays(1);
    private static final long SHORT_CHECK_MILLIS = 2_000;

    /** A comparison waits no longer for a silent store. */
    private static final long STORE_WAIT_SECONDS = 2;

    private final Store store;
    private final long memoryBytes;
    private final Executor executor;
    private final InstantSource clock;

    record Entry(long epochMillis, Result result) {}

    /**
     * How to check one old model.
     *
     * @param finish gives the result to compare with, from that of a check with these options
     */
    public record Plan(CheckOptions options, Function<Result, CompletableFuture<Result>> finish) {}

    /** @param executor runs the calls to the store */
    UndecidedOldModels(Store store, long memoryBytes, Executor executor, InstantSource clock) {
        this.store = store;
        this.memoryBytes = memoryBytes;
        this.executor = executor;
        this.clock = clock;
    }

    /** Other limits, other rules and a forced method each get a full check. The future never fails. */
    public CompletableFuture<Plan> plan(Supplier<Sources> old, CheckOptions options) {
        if (!Planner.mayShareResults(options) || options.keepGraph()) {
            return CompletableFuture.completedFuture(new Plan(options, CompletableFuture::completedFuture));
        }
        Supplier<byte[]> key = () -> Bytes.concat(
                (KIND + List.of(JudgingRules.CURRENT, options.decisive(), options.timeLimitMillis(), memoryBytes))
                        .getBytes(StandardCharsets.UTF_8),
                Cbor.write(old.get()));
        return withStore(() -> recall(key))
                .thenApply(known -> known.map(earlier -> new Plan(
                                options.within(SHORT_CHECK_MILLIS),
                                result -> CompletableFuture.completedFuture(isUndecided(result) ? earlier : result)))
                        .orElseGet(() -> new Plan(options, result -> remember(key, result))));
    }

    private Optional<Result> recall(Supplier<byte[]> key) {
        byte[] bytes;
        try {
            bytes = key.get();
        } catch (ModelException _) {
            // The check itself reports an old model that is invalid.
            return Optional.empty();
        }
        return store.getLatest(bytes)
                .map(value -> Cbor.read(value, Entry.class))
                .filter(entry -> Math.abs(clock.millis() - entry.epochMillis) < REMEMBERED.toMillis())
                .map(Entry::result);
    }

    private CompletableFuture<Result> remember(Supplier<byte[]> key, Result result) {
        if (!isUndecided(result)) {
            return CompletableFuture.completedFuture(result);
        }
        return withStore(() -> {
                    store.update(key.get(), _ -> Cbor.write(new Entry(clock.millis(), result)));
                    return Optional.of(result);
                })
                .thenApply(_ -> result);
    }

    private CompletableFuture<Optional<Result>> withStore(Supplier<Optional<Result>> work) {
        return CompletableFuture.supplyAsync(() -> OptionalWork.attempt(WHAT, work), executor)
                .exceptionally(_ -> Optional.empty())
                .completeOnTimeout(Optional.empty(), STORE_WAIT_SECONDS, TimeUnit.SECONDS);
    }

    /** Tool data that is not read stays so under any limit, and leaves the rest decided. */
    private static boolean isUndecided(Result result) {
        return result.status() == Status.FAILED
                || (result instanceof Result.Decided decided && decided.error() != null)
                || (result instanceof Result.Judged judged
                        && judged.undecided().stream()
                                .anyMatch(one -> !one.name().startsWith(Undecided.TOOL_DATA)));
    }
}
