package org.reachline.cluster.local;

import java.util.concurrent.CompletableFuture;
import org.reachline.check.Answer;
import org.reachline.check.TaskRun;
import org.reachline.model.task.Progress;

/** The run of a task whose answer was at hand. */
record AnsweredRun(Answer known) implements TaskRun {
    @Override
    public CompletableFuture<Answer> answer() {
        return CompletableFuture.completedFuture(known);
    }

    @Override
    public Progress progress() {
        return Progress.NONE;
    }

    @Override
    public void cancel() {}
}
