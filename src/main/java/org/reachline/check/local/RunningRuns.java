package org.reachline.check.local;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/** The runs that hold threads, oldest first. Only the runner's thread uses it. */
final class RunningRuns {
    final SequencedSet<LocalRun> all = new LinkedHashSet<>();

    private final Stopwatch sinceTurnover = Stopwatch.createStarted();

    void add(LocalRun run) {
        all.add(run);
        sinceTurnover.reset().start();
    }

    void remove(LocalRun run) {
        all.remove(run);
        all.forEach(LocalRun::neighbourEnded);
        sinceTurnover.reset().start();
    }

    /** Returns for how long no run has started or ended. */
    Duration stalledFor() {
        return sinceTurnover.elapsed();
    }

    int threadsInUse() {
        return all.stream().mapToInt(LocalRun::threads).sum();
    }

    /** Returns the runs that are needed and have begun to explore. */
    List<LocalRun> exploring() {
        return all.stream()
                .filter(run -> run.confirmed && run.exploration != null)
                .toList();
    }
}
