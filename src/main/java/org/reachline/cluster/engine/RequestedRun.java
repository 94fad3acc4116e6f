package org.reachline.cluster.engine;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.reachline.check.Answer;
import org.reachline.check.Failures;
import org.reachline.check.TaskRun;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;
import org.reachline.explore.shard.Sighting;

/** A run that a job asks the leader for, and that whichever nodes the leader picks answer. Thread-safe. */
class RequestedRun implements TaskRun {
    private final Engine.TaskRequests requests;
    private final OpenRequests open;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private Optional<String> asked = Optional.empty();
    private boolean confirmed;

    RequestedRun(Engine.TaskRequests requests, OpenRequests open) {
        this.requests = requests;
        this.open = open;
    }

    /** Asks the leader, unless the run is answered or cancelled. The executor takes the reply, and what that throws ends the run. */
    synchronized void ask(TaskSpec task, Consumer<LeaderOrder.Reply> onReply, Executor executor) {
        if (!answer.isDone()) {
            asked = Optional.of(task.run());
            var _ = open.join(task, confirmed, this)
                    .thenAcceptAsync(onReply, executor)
                    .exceptionally(failure -> {
                        fail(failure);
                        return null;
                    });
        }
    }

    void fail(Throwable failure) {
        answer.completeExceptionally(failure);
    }

    @Override
    public synchronized List<Sighting> sightings() {
        return asked.map(requests::sightings).orElse(List.of());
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
