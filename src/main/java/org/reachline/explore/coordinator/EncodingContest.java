package org.reachline.explore.coordinator;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.OptionalWork;
import org.slf4j.LoggerFactory;

/** Runs an {@link EncodingTrial} beside a search, which goes on if that fails. Used by the coordinator's thread. */
final class EncodingContest {
    private final SearchSession session;
    private final SearchTotals ledger;
    private final SearchControl handle;

    private @Nullable EncodingTrial trial;
    private long searchWork;
    private boolean busy;

    EncodingContest(SearchSession session, SearchTotals ledger, SearchControl handle) {
        this.session = session;
        this.ledger = ledger;
        this.handle = handle;
    }

    /** The search starts, perhaps from a checkpoint. */
    void begin() {
        searchWork = 0;
        trial = session.space()
                .trial(ledger.encoding(), session.environment().memory())
                .orElse(null);
    }

    void record(WaveReport status) {
        searchWork += status.work();
    }

    /** Does a bounded amount of work, and returns whether more can be done now. */
    boolean advance() {
        Progress.Phase phase = handle.progress().phase();
        EncodingTrial running = trial;
        busy = false;
        if (phase == Progress.Phase.COUNTING || phase == Progress.Phase.JUDGING) {
            stop();
        } else if (running != null && phase == Progress.Phase.SEARCHING) {
            if (!OptionalWork.run(
                    "the trial of another encoding",
                    () -> busy = running.advance(searchWork, ledger.heldStates(), mostThreads()))) {
                stop();
            } else if (!busy) {
                ledger.expectCoresForTrial(running.wantedCores());
            }
        }
        return busy;
    }

    private int mostThreads() {
        boolean alone = session.plan().spares().isEmpty() && handle.members().size() == 1;
        return alone ? session.environment().mostThreads() : Integer.MAX_VALUE;
    }

    /** Returns what to start again from, if the other encoding wins on the cores that the search has. */
    Optional<Manifest> newStart() {
        if (trial == null || busy || handle.suspending()) {
            return Optional.empty();
        }
        List<Integer> threads = handle.members().stream()
                .map(Assignment.Member::threads)
                .filter(count -> count > 0)
                .toList();
        if (!trial.wins(threads.stream().mapToInt(Integer::intValue).sum(), threads.size())) {
            return Optional.empty();
        }
        LoggerFactory.getLogger(EncodingContest.class)
                .debug("starting again on {} nodes with {}", threads.size(), trial);
        return Optional.of(ledger.newStart(trial.encoding(), trial.pendingWork()));
    }

    void stop() {
        ledger.expectCoresForTrial(0);
        if (trial != null) {
            trial.close();
            trial = null;
        }
    }
}
