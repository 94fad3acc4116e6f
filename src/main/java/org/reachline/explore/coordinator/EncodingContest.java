package org.reachline.explore.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.explore.Assignment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.EncodingTrial;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.OptionalWork;
import org.reachline.platform.memory.MemoryPool;
import org.slf4j.LoggerFactory;

/** Runs {@link EncodingTrial}s beside a search, which goes on if they fail. Used by the coordinator's thread. */
final class EncodingContest {
    private final SearchSession session;
    private final SearchTotals ledger;
    private final SearchControl handle;
    private final CheckOptions options;

    private List<EncodingTrial> trials = List.of();
    private long searchWork;
    private long reportedAtNanos;
    private boolean busy;

    EncodingContest(SearchSession session, SearchTotals ledger, SearchControl handle, CheckOptions options) {
        this.options = options;
        this.session = session;
        this.ledger = ledger;
        this.handle = handle;
    }

    /** The search starts, perhaps from a checkpoint. */
    void begin() {
        searchWork = 0;
        reportedAtNanos = session.nanoTime();
        MemoryPool memory = session.environment().memory();
        trials = Stream.of(
                        session.space().trialOfZones(ledger.encoding(), options, memory),
                        session.space().trial(ledger.encoding(), memory))
                .flatMap(Optional::stream)
                .toList();
    }

    void record(WaveReport status) {
        searchWork += status.work();
        reportedAtNanos = session.nanoTime();
    }

    /** Does a bounded amount of work, and returns whether more can be done now. */
    boolean advance() {
        Progress.Phase phase = handle.progress().phase();
        busy = false;
        if (phase == Progress.Phase.COUNTING || phase == Progress.Phase.JUDGING) {
            stop();
        } else if (!trials.isEmpty() && phase == Progress.Phase.SEARCHING) {
            trials.forEach(trial -> trial.noteSilence(session.nanoTime() - reportedAtNanos));
            if (!OptionalWork.run(
                    "the trial of another encoding",
                    () -> trials.forEach(
                            trial -> busy |= trial.advance(searchWork, ledger.heldStates(), mostThreads())))) {
                stop();
            } else if (!busy) {
                ledger.expectCoresForTrial(trials.stream()
                        .mapToInt(EncodingTrial::wantedCores)
                        .max()
                        .orElseThrow());
            }
        }
        return busy;
    }

    private int mostThreads() {
        boolean alone = session.plan().spares().isEmpty() && handle.members().size() == 1;
        return alone ? session.environment().mostThreads() : Integer.MAX_VALUE;
    }

    /** Returns what to start again from, if another encoding wins on the cores that the search has. */
    Optional<Manifest> newStart() {
        if (trials.isEmpty() || busy || handle.suspending()) {
            return Optional.empty();
        }
        List<Integer> threads = handle.members().stream()
                .map(Assignment.Member::threads)
                .filter(count -> count > 0)
                .toList();
        int cores = threads.stream().mapToInt(Integer::intValue).sum();
        return trials.stream()
                .filter(trial -> trial.wins(cores, threads.size()))
                .findFirst()
                .map(trial -> {
                    LoggerFactory.getLogger(EncodingContest.class)
                            .debug("starting again on {} nodes with {}", threads.size(), trial);
                    return ledger.newStart(trial.encoding(), trial.pendingWork());
                });
    }

    void stop() {
        ledger.expectCoresForTrial(0);
        trials.forEach(EncodingTrial::close);
        trials = List.of();
    }
}
