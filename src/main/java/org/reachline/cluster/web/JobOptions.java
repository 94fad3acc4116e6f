package org.reachline.cluster.web;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.CheckOptions;

/**
 * What a user asked of a check. Whatever is null takes its default.
 *
 * @param method is {@code auto}, {@code compose} or {@code explore}
 */
public record JobOptions(
        @Nullable Boolean reuse,
        @Nullable String method,
        @Nullable Integer spread,
        @Nullable Long maxStates,
        @Nullable Boolean failFast,
        @Nullable Double checkpointSeconds,
        @Nullable Double timeLimitSeconds,
        @Nullable Boolean keepGraph,
        @Nullable Boolean verdictsOnly) {
    /** No check can tell a longer time from this one, which timers can still count in nanoseconds. */
    private static final Duration FOR_EVER = Duration.ofDays(36_500);

    static final JobOptions DEFAULT = new JobOptions(null, null, null, null, null, null, null, null, null);

    static JobOptions of(CheckOptions options) {
        return new JobOptions(
                options.reuse(),
                options.method().name().toLowerCase(Locale.ROOT),
                options.spread() == 0 ? null : options.spread(),
                options.maxStates(),
                options.failFast(),
                options.checkpointMillis() / 1000.0,
                options.timeLimitMillis() == 0 ? null : options.timeLimitMillis() / 1000.0,
                options.keepGraph() ? true : null,
                options.verdictsOnly() ? true : null);
    }

    /** Throws {@link IllegalArgumentException} if a value is out of range, or two contradict each other. */
    public CheckOptions resolve() {
        checkArgument(spread == null || spread > 0, "spread must be at least 1");
        checkArgument(maxStates == null || maxStates > 0, "the state limit must be at least 1");
        checkArgument(
                checkpointSeconds == null || checkpointSeconds > 0, "the time between checkpoints must be above 0");
        checkArgument(timeLimitSeconds == null || timeLimitSeconds > 0, "the time limit must be above 0");
        CheckOptions defaults = CheckOptions.DEFAULT;
        CheckOptions options = new CheckOptions(
                        Objects.requireNonNullElse(reuse, defaults.reuse()),
                        method == null ? defaults.method() : method(method),
                        Objects.requireNonNullElse(spread, defaults.spread()),
                        Objects.requireNonNullElse(maxStates, defaults.maxStates()),
                        Objects.requireNonNullElse(failFast, defaults.failFast()),
                        checkpointSeconds == null ? defaults.checkpointMillis() : millis(checkpointSeconds),
                        timeLimitSeconds == null ? 0 : millis(timeLimitSeconds),
                        Objects.requireNonNullElse(keepGraph, defaults.keepGraph()))
                .withVerdictsOnly(Objects.requireNonNullElse(verdictsOnly, false));

        if (options.method() == CheckOptions.Method.COMPOSE) {
            checkArgument(options.reuse(), "the method compose needs reuse");
            checkArgument(options.spread() == 0, "the method compose cannot be spread");
        }
        return options;
    }

    private static long millis(double seconds) {
        return Math.clamp(Math.round(seconds * 1000), 1, FOR_EVER.toMillis());
    }

    private static CheckOptions.Method method(String word) {
        return Stream.of(CheckOptions.Method.values())
                .filter(method -> method.name().equalsIgnoreCase(word))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "the method must be auto, compose, explore, words, zones or diagrams"));
    }
}
