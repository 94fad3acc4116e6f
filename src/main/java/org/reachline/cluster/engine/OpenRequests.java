package org.reachline.cluster.engine;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.reachline.check.TaskRun;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.TaskSpec;
import org.reachline.cluster.worker.Engine;

/**
 * Holds one job to one request for each run, as {@link Engine.TaskRequests} demands. Two of its tasks name the same run if
 * they differ only in an option that changes no answer, or if one starts while the other is being cancelled. Thread-safe.
 */
final class OpenRequests {
    private record Request(CompletableFuture<LeaderOrder.Reply> reply, Set<TaskRun> askers) {}

    private final Engine.TaskRequests requests;

    /** By their runs. A reply removes its request without the lock. */
    private final Map<String, Request> open = new ConcurrentHashMap<>();

    OpenRequests(Engine.TaskRequests requests) {
        this.requests = requests;
    }

    /** Asks for a run, unless its reply is already awaited. */
    synchronized CompletableFuture<LeaderOrder.Reply> join(TaskSpec task, boolean needed, TaskRun asker) {
        Request request = open.get(task.run());
        if (request == null || request.reply().isDone()) {
            request = ask(task, needed);
        } else if (needed) {
            requests.confirm(task.run());
        }
        request.askers().add(asker);
        return request.reply();
    }

    /** Withdraws a run if nobody else awaits its reply. */
    synchronized void leave(String run, TaskRun asker) {
        Request request = open.get(run);
        if (request != null
                && request.askers().remove(asker)
                && request.askers().isEmpty()) {
            open.remove(run);
            requests.withdraw(run);
        }
    }

    private Request ask(TaskSpec task, boolean needed) {
        Request request = new Request(requests.ask(task, needed), new HashSet<>());
        open.put(task.run(), request);
        var _ = request.reply().whenComplete((_, _) -> open.remove(task.run(), request));
        return request;
    }
}
