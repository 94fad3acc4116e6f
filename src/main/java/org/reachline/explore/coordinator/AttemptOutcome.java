package org.reachline.explore.coordinator;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.SearchSession;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.TraceAllowance;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/** Puts an attempt's outcome together, and shows it as an interim one while claims are judged and traces sought. Used by the coordinator's thread. */
final class AttemptOutcome {
    private static final long INTERIM_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SearchSession session;
    private final SearchTotals ledger;
    private final SearchControl handle;
    private final KeptStart kept;
    private final Supplier<Paths> paths;

    /** What the interim outcome says besides the counts. Null until there is one. */
    private AfterCount.@Nullable Findings judged;

    private long interimNanos;
    private TraceAllowance allowance;

    AttemptOutcome(SearchSession session, SearchController.Parts parts, Supplier<Paths> paths) {
        this.session = session;
        this.paths = paths;
        ledger = parts.ledger();
        handle = parts.handle();
        kept = parts.kept();
        allowance = new TraceAllowance(session.environment().limits().traceMillis());
    }

    /** The search starts again. */
    void reset() {
        judged = null;
        allowance = new TraceAllowance(session.environment().limits().traceMillis());
    }

    /** Adds the paths that have been found to the interim outcome, if that is due. */
    void refresh() {
        if (judged != null && session.nanoTime() - interimNanos >= INTERIM_NANOS) {
            showInterim(judged);
        }
    }

    /** The traces that other runs have given do not count. */
    boolean lacksPaths(Outcome outcome) {
        return outcome.missingPaths()
                > IntStream.range(0, outcome.verdicts().size())
                        .filter(claim -> outcome.verdicts().get(claim).lacksTrace()
                                && handle.sharing().isSettled(claim))
                        .count();
    }

    boolean tracesAreOverdue() {
        return allowance.isSpent(handle.progress().cpuMillis());
    }

    void showInterim(AfterCount.Findings found) {
        if (found.timeLocks() != null
                && found.verdicts().size() == session.space().task().claims().size()
                && IntStream.range(0, found.verdicts().size())
                        .allMatch(claim -> !found.verdicts().get(claim).equals(Verdict.UNDECIDED)
                                || handle.sharing().isSettled(claim))) {
            allowance.begin(handle.progress().cpuMillis());
        }
        judged = found;
        interimNanos = session.nanoTime();
        handle.showInterim(outcome(
                ledger.shares(session.space().task().model()), paths.get().witnesses(ledger.sightings()), found));
    }

    /** A search that was stopped has no shares. */
    Outcome outcome(List<Share> shares, List<Witness> witnesses, AfterCount.Findings found) {
        List<Witness> timeLocks = Objects.requireNonNullElse(found.timeLocks(), List.of());
        return new Outcome(
                !shares.isEmpty(),
                shares,
                Stream.concat(witnesses.stream(), timeLocks.stream()).toList(),
                kept.graph()
                        .map(graph -> ledger.workOfLoading(graph.sections().size()))
                        .orElseGet(ledger::work),
                List.copyOf(found.verdicts()),
                found.timeLocks() != null);
    }
}
