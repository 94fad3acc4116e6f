package org.reachline.explore.node;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.coordinator.CheckpointKeeper;
import org.reachline.explore.coordinator.Coordinator;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.CopyTargets;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.Plan;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.worker.SearchWorker;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.transport.Peer;

/**
 * Keeps the actors of the attempts on one node, and fences them: a message reaches only the attempt that it names, a
 * later attempt ends the earlier ones, and an attempt that has ended here never starts again. Thread-safe.
 */
public final class ActorHost {
    private static final int REMEMBERED_RUNS = 10_000;

    private final SearchEnvironment environment;
    private final Map<String, Attempt> running = new ConcurrentHashMap<>();
    private final LinkedHashMap<String, Long> endedAttempts = new LinkedHashMap<>();

    public ActorHost(SearchEnvironment environment) {
        this.environment = environment;
    }

    /** Starts leading an attempt. Its outcome completes once this node has freed the attempt's memory. */
    public synchronized Exploration start(Assignment assignment, CheckpointLog checkpoints) {
        // Members that own no shards, yet or any more, can keep copies too.
        List<Peer> others = Stream.concat(
                        assignment.spares().stream(),
                        assignment.members().stream().map(Assignment.Member::peer))
                .toList();
        Attempt attempt = admit(
                assignment.run(),
                assignment.attempt(),
                new Plan(assignment.task(), environment.self(), CopyTargets.among(environment.self(), others)));
        if (attempt == null) {
            throw new InterruptedAttemptException("a later attempt has begun");
        }
        Coordinator coordinator = new Coordinator(attempt.session, assignment, checkpoints, attempt.idle);
        spawn(assignment.run(), attempt, SearchParty.COORDINATOR, coordinator);
        return coordinator.exploration();
    }

    /** Looks after a run's checkpoint under a number that no attempt has, until that is aborted or a later attempt begins here. */
    public synchronized void keep(String run, long number, List<Peer> spares, CheckpointLog checkpoints) {
        Attempt attempt = admit(run, number, new Plan(new byte[0], environment.self(), spares));
        if (attempt != null) {
            spawn(run, attempt, SearchParty.COORDINATOR, new CheckpointKeeper(attempt.session, checkpoints));
        }
    }

    /** Hands a message to its actor, or drops it. */
    public void deliver(Envelope envelope) {
        if (envelope.message() instanceof SearchMessage.Wave wave && wave.order() instanceof WaveOrder.Join join) {
            join(envelope, join.plan());
        }
        Attempt attempt = running.get(envelope.run());
        if (attempt != null && attempt.session.attempt() == envelope.attempt()) {
            Actor actor = attempt.actors.get(envelope.to());
            if (actor != null && envelope.message() instanceof SearchMessage.Probe probe) {
                actor.probe(probe).ifPresent(busy -> attempt.session.sendIfReachable(probe.sender(), busy));
            } else if (actor != null) {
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
            attempt.actors.values().forEach(actor -> actor.post(new SearchMessage.Stop()));
        }
    }

    boolean busy() {
        return running.values().stream()
                .anyMatch(attempt -> !(attempt.actors.get(SearchParty.COORDINATOR) instanceof CheckpointKeeper));
    }

    public synchronized void abortAll() {
        running.forEach((run, attempt) -> abort(run, attempt.session.attempt()));
    }

    private synchronized void join(Envelope envelope, Plan plan) {
        Attempt attempt = admit(envelope.run(), envelope.attempt(), plan);
        if (attempt != null && !attempt.actors.containsKey(envelope.to())) {
            spawn(envelope.run(), attempt, envelope.to(), new SearchWorker(attempt.session, envelope.to()));
        }
    }

    /** Returns an attempt, new or running, or null if it is over. */
    private @Nullable Attempt admit(String run, long number, Plan plan) {
        if (number <= endedAttempts.getOrDefault(run, Long.MIN_VALUE)) {
            return null;
        }
        abort(run, number - 1);
        return running.computeIfAbsent(
                run, _ -> new Attempt(new SearchSession(environment, run, number, plan, this::deliver)));
    }

    private void spawn(String run, Attempt attempt, int number, Actor actor) {
        attempt.actors.put(number, actor);
        environment.spawn(
                number == SearchParty.COORDINATOR ? "coordinator" : "worker-" + number,
                actor,
                JobBudget.ofTask(attempt.session.plan().task()),
                () -> ended(run, attempt, number));
    }

    /** A node whose workers have left may be asked to join again, so only the coordinator's end is the attempt's. */
    private void ended(String run, Attempt attempt, int number) {
        synchronized (this) {
            attempt.actors.remove(number);
            if (number == SearchParty.COORDINATOR) {
                abort(run, attempt.session.attempt());
            }
            if (!attempt.actors.isEmpty()) {
                return;
            }
            running.remove(run, attempt);
        }
        attempt.idle.complete(null);
    }

    private static final class Attempt {
        private final SearchSession session;
        private final Map<Integer, Actor> actors = new ConcurrentHashMap<>();
        private final CompletableFuture<Void> idle = new CompletableFuture<>();

        Attempt(SearchSession session) {
            this.session = session;
        }
    }
}
