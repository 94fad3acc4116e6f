package org.reachline.check.job;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.check.Result;
import org.reachline.check.ShownVerdicts;
import org.reachline.check.VerdictLog;
import org.reachline.decide.Decisions;
import org.reachline.model.task.VerdictsSoFar;

/** Passes a job's verdicts on, and remembers them for its result, however that comes about. Thread-safe. */
final class RememberingLog implements VerdictLog {
    private final VerdictLog log;
    private final List<Counterexample> found = new ArrayList<>();
    private @Nullable VerdictsSoFar known;

    RememberingLog(VerdictLog log) {
        this.log = log;
    }

    @Override
    public void show(VerdictsSoFar all, News news) {
        synchronized (this) {
            known = all;
            found.addAll(news.found());
        }
        log.show(all, news);
    }

    @Override
    public List<Decisions> shownEarlier() {
        return log.shownEarlier();
    }

    synchronized Result keptIn(Result result) {
        return known == null ? result : new ShownVerdicts(known, found).keptIn(result);
    }
}
