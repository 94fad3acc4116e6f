package org.reachline.cli.option;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.reachline.cluster.web.JobOptions;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.time.Durations;
import picocli.CommandLine.Option;

/** The options that say how a model is checked. */
public final class CheckFlags {
    @Option(
            names = "--no-reuse",
            description = "Explore every configuration; read nothing from the store and compose nothing.")
    private boolean noReuse;

    @Option(
            names = "--method",
            paramLabel = "auto|compose|explore|words|zones|diagrams",
            description =
                    "Override the planner. compose never falls back. words, zones and diagrams explore with those from the start.")
    private @Nullable String method;

    @Option(
            names = "--spread",
            paramLabel = "N",
            description =
                    "Explore over exactly N nodes, however small the model. A search that is too narrow to divide stays on one of them.")
    private @Nullable Integer spread;

    @Option(
            names = "--max-states",
            paramLabel = "N",
            converter = CountConverter.class,
            description = "Give up on exploring a configuration past this many states. Default: 1e11.")
    private @Nullable Long maxStates;

    @Option(
            names = "--fail-fast",
            description = "Stop each model at its first counterexample, without counts. Only for check and submit.")
    private boolean failFast;

    @Option(
            names = "--verdicts-only",
            description =
                    "End once every requirement is decided, and count no states for their own sake. Only for check and submit.")
    private boolean verdictsOnly;

    @Option(
            names = "--checkpoint-every",
            paramLabel = "DURATION",
            description =
                    "The least time between the checkpoints of an exploration, halved on several nodes. Large ones are further apart, so that they take about a tenth of the time at most. Default: 5s.")
    private @Nullable Duration checkpointEvery;

    @Option(
            names = "--time-limit",
            paramLabel = "DURATION",
            description =
                    "End a model's check this long after it was read, with its findings and verdicts so far: 90 (seconds), 15m, 2h or 1d.")
    private @Nullable Duration timeLimit;

    @Option(
            names = "--keep-graph",
            description =
                    "Keep the whole graph in the store for queries, exports and edits, even where that slows the check.")
    private boolean keepGraph;

    public CheckOptions options() {
        return new JobOptions(
                        !noReuse,
                        method,
                        spread,
                        maxStates,
                        failFast,
                        seconds(checkpointEvery),
                        seconds(timeLimit),
                        keepGraph,
                        verdictsOnly)
                .resolve();
    }

    private static @Nullable Double seconds(@Nullable Duration duration) {
        return duration == null ? null : Durations.toSeconds(duration);
    }
}
