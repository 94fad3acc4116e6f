package org.reachline.cli.checking;

import static com.google.common.base.Preconditions.checkState;

import java.math.BigInteger;
import java.util.function.Function;
import org.reachline.check.ConfigurationResult;
import org.reachline.check.Result;
import org.reachline.check.plan.WholeGraphs;
import org.reachline.check.report.Wording;
import org.reachline.model.Model;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.LostPartException;

/** Gets the whole graph of a checked model from its parts. If those were never kept or some are lost, it has the model explored for them. */
public final class GraphLoader {
    /** On a cluster, a node may be lost with its copies just after each try. */
    private static final int MOST_EXPLORATIONS = 2;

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
        byte[] subject = WholeGraphs.subjectOf(model);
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
                if (explorations == MOST_EXPLORATIONS) {
                    throw new NoVerdictException(
                            NoVerdictException.Reason.DISK_FULL,
                            "the graph could not be kept: the store is too small for it, or a disk is full");
                }
                explore(sources, result);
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
