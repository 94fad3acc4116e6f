package org.reachline.explore.node;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.coordinator.Coordinator;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Environment;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Plan;
import org.reachline.explore.worker.Worker;

/**
 * Keeps the actors of the attempts on one node, and fences them: a message reaches only the attempt that it names, a
 * later attempt ends the earlier ones, and an attempt that has ended here never starts again. Thread-safe.
 */
public final class Host {
    private static final int REMEMBERED_RUNS = 10_000;

    private final Environment environment;
    private final Map<String, Attempt> running = new ConcurrentHashMap<>();
    private final LinkedHashMap<String, Long> endedAttempts = new LinkedHashMap<>();

    public Host(Environment environment) {
        this.environment = environment;
    }

    /** Starts leading an attempt. Its outcome completes once this node has freed the attempt's memory. */
    public synchronized Exploration start(Assignment assignment, CheckpointLog checkpoints) {
        Attempt attempt = admit(assignment.run(), Coordinator.plan(assignment, checkpoints));
        if (attempt == null) {
            throw new InterruptedAttemptException("a later attempt has begun");
        }
        Coordinator coordinator = new Coordinator(attempt.session, assignment.options(), checkpoints, attempt.ended);
        spawn(assignment.run(), attempt, Envelope.COORDINATOR, coordinator);
        return coordinator.exploration();
    }

    /** Hands a message to its actor, or drops it. */
    public void deliver(Envelope envelope) {
        if (envelope.message() instanceof Message.Wave(int _, Order.Join(Plan plan))) {
            join(envelope, plan);
        }
        Attempt attempt = running.get(envelope.run());
        if (attempt != null && attempt.session.attempt() == envelope.attempt()) {
            Actor actor = attempt.actors.get(envelope.to());
            if (actor != null) {
                actor.post(envelope.message());
            }
        }
    }

    /** Ends a run's attempts up to this one. */
    public synchronized void abort(String run, long lastAttempt) {
        endedAttempts.merge(run, lastAttempt, Math::max);
        if (endedAttempts.size() > REMEMBERED_RUNS) {
            endedAttempts.pollFirstEntry();
        }
        Attempt attempt = running.get(run);
        if (attempt != null && attempt.session.attempt() <= lastAttempt) {
            running.remove(run);
            attempt.actors.values().forEach(actor -> actor.post(new Message.Stop()));
        }
    }

    public synchronized void abortAll() {
        running.forEach((run, attempt) -> abort(run, attempt.session.attempt()));
    }

    private synchronized void join(Envelope envelope, Plan plan) {
        Attempt attempt = admit(envelope.run(), plan);
        if (attempt != null && !attempt.actors.containsKey(envelope.to())) {
            spawn(envelope.run(), attempt, envelope.to(), new Worker(attempt.session, envelope.to()));
        }
    }

    /** Returns the plan's attempt, new or running, or null if it is over. */
    private @Nullable Attempt admit(String run, Plan plan) {
        if (plan.attempt() <= endedAttempts.getOrDefault(run, Long.MIN_VALUE)) {
            return null;
        }
        abort(run, plan.attempt() - 1);
        return running.computeIfAbsent(run, _ -> new Attempt(new Session(environment, run, plan, this::deliver)));
    }

    private void spawn(String run, Attempt attempt, int number, Actor actor) {
        attempt.actors.put(number, actor);
        attempt.alive.incrementAndGet();
        environment.spawn(number == Envelope.COORDINATOR ? "coordinator" : "worker-" + number, actor, () -> {
            if (attempt.alive.decrementAndGet() == 0) {
                abort(run, attempt.session.attempt());
                attempt.ended.complete(null);
            }
        });
    }

    private static final class Attempt {
        private final Session session;
        private final Map<Integer, Actor> actors = new ConcurrentHashMap<>();
        private final AtomicInteger alive = new AtomicInteger();
        private final CompletableFuture<Void> ended = new CompletableFuture<>();

        Attempt(Session session) {
            this.session = session;
        }
    }
}
