package org.reachline.check.job;

import java.time.Duration;
import org.reachline.check.JobWork;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.task.Work;

/** What a job's result is labelled with: the model's name, the job's id, and the time since it was submitted. */
record JobLabel(String model, String job, long submittedNanos) {
    static JobLabel of(String model, String job, Duration age) {
        return new JobLabel(model, job, System.nanoTime() - age.toNanos());
    }

    JobWork timed(Work work) {
        return JobWork.of(work, Duration.ofNanos(System.nanoTime() - submittedNanos));
    }

    Result unanswered(Status status, String error) {
        return new Result.Unanswered(model, job, status, error);
    }

    Result cancelled() {
        return Result.Unanswered.cancelled(model, job);
    }
}
