package org.reachline.cli.checking;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.math.BigInteger;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.check.report.Wording;
import org.reachline.model.Model;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.LostPartException;

/** Gets the whole graph of a checked model from its parts. If those were never kept or some are lost, it has the model explored for them. */
public final class GraphLoader {
    private static final int LEAST_EXPLORATIONS = 2;

    /** On a cluster, faults may spoil each try. The pauses between these add up to longer than the store passes over a node that was silent. */
    private static final int MOST_EXPLORATIONS = 6;

    private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);

    /** Tries that have taken this long in all have outlasted an ordinary fault. */
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    /** A query takes the place of all properties, and its job counts as no check. This one is put to no task, since no state can satisfy it. */
    private static final String NO_STATE = "0 == 1";

    /** More would take tens of terabytes in any format. Long timers give so many edges to few enough states for {@code --max-states}. */
    private static final BigInteger MOST_EDGES = BigInteger.TEN.pow(13);

    private final GraphVenue venue;
    private final CheckOptions options;
    private final Function<Ticket, Result> await;

    public GraphLoader(GraphVenue venue, CheckOptions options, Function<Ticket, Result> await) {
        this.venue = venue;
        this.options = options;
        this.await = await;
    }

    /** Does some work on a model's graph, and again on a new one if it throws {@link LostPartException}. */
    public <T> T withGraph(Sources sources, Model model, Result.Complete result, Function<GraphManifest, T> work) {
        if (result.edges() != null && result.edges().compareTo(MOST_EDGES) > 0) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.STATE_LIMIT,
                    "the graph has %s and %s, and an export holds at most %s"
                            .formatted(
                                    Wording.count(result.states(), "state"),
                                    Wording.count(result.edges(), "edge"),
                                    Wording.count(MOST_EDGES, "edge")));
        }
        byte[] subject = WholeGraphs.subjectOf(model);
        Stopwatch trying = AwakeClock.startWatch();
        for (int explorations = 0; ; explorations++) {
            try {
                GraphManifest manifest = venue.graphs().manifest(subject).orElseThrow(LostPartException::new);
                checkState(
                        result.states().equals(BigInteger.valueOf(manifest.states())),
                        "the graph has %s states, but its check reported %s",
                        manifest.states(),
                        result.states());
                return work.apply(manifest);
            } catch (LostPartException _) {
                awaitNextTry(explorations, trying.elapsed());
                // A query may name a variable of a controller, which the model has only for that.
                explore(sources.asked().query() == null ? sources.withQuery(NO_STATE) : sources, result);
            }
        }
    }

    /** Throws {@link NoVerdictException} if there is to be none. */
    private void awaitNextTry(int explorations, Duration spent) {
        Interruption.poll();
        boolean here = venue.cluster().isEmpty();
        if (explorations == MOST_EXPLORATIONS
                || (explorations >= LEAST_EXPLORATIONS && (here || spent.compareTo(PATIENCE) > 0))) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.DISK_FULL,
                    here
                            ? "the graph could not be kept: neither the store nor a temporary file under --data could take it"
                            : "the graph could not be kept in " + explorations
                                    + " tries: it is larger than the cluster's store, or too few nodes could write it, which their logs would say");
        }
        if (!here && explorations > 0) {
            BooleanSupplier over = Interruption.after(FIRST_PAUSE.multipliedBy(1L << (explorations - 1)));
            while (!over.getAsBoolean()) {
                Uninterruptibles.sleepUninterruptibly(FIRST_PAUSE.dividedBy(10));
                Interruption.poll();
            }
        }
    }

    private void explore(Sources sources, Result.Complete counted) {
        for (ConfigurationResult configuration : counted.configurations()) {
            if (configuration.states().compareTo(BigInteger.valueOf(options.maxStates())) > 0) {
                throw new NoVerdictException(
                        NoVerdictException.Reason.STATE_LIMIT,
                        "configuration %s has %s, which is more than the limit that --max-states sets"
                                .formatted(configuration.name(), Wording.count(configuration.states(), "state")));
            }
        }
        try (Checks checks = venue.open(options.keepingGraph(CheckOptions.Method.EXPLORE))) {
            if (await.apply(checks.start(counted.model(), () -> sources)) instanceof Result.Unanswered failed) {
                throw new NoVerdictException(
                        NoVerdictException.Reason.OVER_BUDGET, "the graph could not be explored: " + failed.error());
            }
        }
    }
}
