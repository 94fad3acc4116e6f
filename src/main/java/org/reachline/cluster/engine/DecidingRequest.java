package org.reachline.cluster.engine;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;

/** A job's request to have its whole model decided: by the store if it can, and otherwise by whichever node the leader picks. Thread-safe. */
final class DecidingRequest implements TaskRun {
    private final Engine.TaskRequests requests;
    private final OpenRequests open;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private Optional<String> asked = Optional.empty();
    private boolean confirmed;

    DecidingRequest(Engine.TaskRequests requests, OpenRequests open) {
        this.requests = requests;
        this.open = open;
    }

    /** Asks the leader, unless the request has been cancelled. The executor opens the reply. */
    synchronized void ask(TaskSpec task, Function<LeaderOrder.Reply, Answer> opener, Executor executor) {
        if (!answer.isDone()) {
            asked = Optional.of(task.run());
            var _ = open.join(task, confirmed, this)
                    .thenApplyAsync(opener, executor)
                    .thenApply(answer::complete)
                    .exceptionally(answer::completeExceptionally);
        }
    }

    @Override
    public CompletableFuture<Answer> answer() {
        return answer;
    }

    @Override
    public synchronized Optional<Answer> interim() {
        return asked.flatMap(requests::interim);
    }

    @Override
    public synchronized void confirm() {
        if (!confirmed) {
            confirmed = true;
            asked.ifPresent(requests::confirm);
        }
    }

    @Override
    public void cancel() {
        if (answer.completeExceptionally(Failures.cancelled())) {
            withdraw();
        }
    }

    private synchronized void withdraw() {
        asked.ifPresent(run -> open.leave(run, this));
    }
}
