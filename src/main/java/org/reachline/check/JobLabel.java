package org.reachline.check;

import java.time.Duration;
import org.reachline.task.Work;

/** What a job's result is labelled with: the model's name, the job's id, and the time since it was submitted. */
record JobLabel(String model, String job, long submittedNanos) {
    static JobLabel now(String model, String job) {
        return new JobLabel(model, job, System.nanoTime());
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
