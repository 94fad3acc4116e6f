package org.reachline.check.job;

import java.time.Duration;
import org.reachline.check.JobWork;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.model.task.Work;

/** What a job's result is labelled with: the model's name, the job's id, and the time since it was submitted.
 * Earlier drivers may have {@code spent} a part of its time limit. */
record JobLabel(String model, String job, long submittedNanos, Duration spent) {
    /** A new driver has this long at least, to learn what the tasks have found. */
    private static final long LEAST_MILLIS_LEFT = 2_000;

    static JobLabel of(String model, String job, Duration age) {
        return new JobLabel(model, job, System.nanoTime() - age.toNanos(), Duration.ZERO);
    }

    JobLabel havingSpent(Duration earlier) {
        return new JobLabel(model, job, submittedNanos, earlier);
    }

    long millisLeftOf(long limitMillis) {
        return Math.max(limitMillis - spent.toMillis(), Math.min(limitMillis, LEAST_MILLIS_LEFT));
    }

    JobWork timed(Work work) {
        return JobWork.of(work, elapsed());
    }

    Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - submittedNanos);
    }

    Result unanswered(Status status, String error) {
        return new Result.Unanswered(model, job, status, error);
    }

    Result cancelled() {
        return Result.Unanswered.cancelled(model, job);
    }
}
