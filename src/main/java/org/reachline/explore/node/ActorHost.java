package org.reachline.explore.node;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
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
import org.reachline.explore.worker.WorkerThread;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.transport.Peer;

/**
 * Keeps the actors of the attempts on one node, and fences them: a message reaches only the attempt that it names, a
 * later attempt ends the earlier ones, and an attempt that has ended here never starts again.
 * If a fault has ended it, its workers leave their tables to those that the next attempt musters here. Thread-safe.
 */
public final class ActorHost {
    private static final int REMEMBERED_RUNS = 10_000;

    private final SearchEnvironment environment;
    private final Map<String, Attempt> running = new ConcurrentHashMap<>();
    private final LinkedHashMap<String, Long> endedAttempts = new LinkedHashMap<>();

    /** By run: the threads of an ended attempt that may still have its tables.  It is changed only under the lock. */
    private final Map<String, Parked> parked = new ConcurrentHashMap<>();

    private record Parked(long attempt, Deque<WorkerThread> threads) {}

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
        spawnCoordinator(attempt, coordinator);
        return coordinator.exploration();
    }

    /** Looks after a run's checkpoint under a number that no attempt has, until that is aborted or a later attempt begins here. */
    public synchronized void keep(String run, long number, List<Peer> spares, CheckpointLog checkpoints) {
        Attempt attempt = admit(run, number, new Plan(new byte[0], environment.self(), spares));
        if (attempt != null) {
            spawnCoordinator(attempt, new CheckpointKeeper(attempt.session, checkpoints));
        }
    }

    /** Hands a message to its actor, or drops it. */
    public void deliver(Envelope envelope) {
        if (envelope.message() instanceof SearchMessage.Wave wave) {
            if (wave.order() instanceof WaveOrder.Muster(Plan plan)) {
                join(envelope, plan, true);
            } else {
                if (wave.order() instanceof WaveOrder.Join join) {
                    join(envelope, join.plan(), false);
                }
                // The muster is over, so nobody will come for what is left.
                if (parked.containsKey(envelope.run())) {
                    freeParked(envelope.run(), attempt -> attempt < envelope.attempt());
                }
            }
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

    /** Ends a run's attempts up to this one, and frees the tables of this one. */
    public synchronized void abort(String run, long lastAttempt) {
        fence(run, lastAttempt).ifPresent(attempt -> attempt.threads.values().forEach(WorkerThread::stop));
        freeParked(run, attempt -> attempt == lastAttempt);
    }

    /** Ends a run's attempts up to this one, and keeps their tables for a short while. */
    public synchronized void interrupt(String run, long lastAttempt) {
        Optional.ofNullable(running.get(run))
                .filter(attempt -> attempt.session.attempt() <= lastAttempt)
                .ifPresent(attempt -> attempt.session.noteInterrupted());
        fence(run, lastAttempt).ifPresent(attempt -> {
            Deque<WorkerThread> threads =
                    Optional.ofNullable(parked.remove(run)).map(Parked::threads).orElseGet(ArrayDeque::new);
            attempt.threads.values().stream().filter(WorkerThread::park).forEach(threads::addFirst);
            if (!threads.isEmpty()) {
                parked.put(run, new Parked(attempt.session.attempt(), threads));
            }
        });
    }

    /** Frees the tables that a run's ended attempts have left. */
    public void discard(String run) {
        freeParked(run, _ -> true);
    }

    private synchronized void freeParked(String run, LongPredicate ofAttempt) {
        Parked left = parked.get(run);
        if (left != null && ofAttempt.test(left.attempt())) {
            parked.remove(run);
            left.threads().forEach(WorkerThread::stop);
        }
    }

    /** Keeps all messages from a run's attempts up to this one. Returns the one that was running, whose workers are yet to be ended. */
    private Optional<Attempt> fence(String run, long lastAttempt) {
        endedAttempts.merge(run, lastAttempt, Math::max);
        if (endedAttempts.size() > REMEMBERED_RUNS) {
            endedAttempts.pollFirstEntry();
        }
        Attempt attempt = running.get(run);
        if (attempt == null || attempt.session.attempt() > lastAttempt) {
            return Optional.empty();
        }
        running.remove(run);
        Optional.ofNullable(attempt.actors.get(SearchParty.COORDINATOR))
                .ifPresent(coordinator -> coordinator.post(new SearchMessage.Stop()));
        return Optional.of(attempt);
    }

    boolean busy() {
        return running.values().stream()
                .anyMatch(attempt -> !(attempt.actors.get(SearchParty.COORDINATOR) instanceof CheckpointKeeper));
    }

    public synchronized void abortAll() {
        running.forEach((run, attempt) -> abort(run, attempt.session.attempt()));
        parked.keySet().forEach(this::discard);
    }

    private synchronized void join(Envelope envelope, Plan plan, boolean takesTables) {
        String run = envelope.run();
        int number = envelope.to();
        Attempt attempt = admit(run, envelope.attempt(), plan);
        if (attempt == null || attempt.actors.containsKey(number)) {
            return;
        }
        Parked left = takesTables ? parked.get(run) : null;
        while (left != null && !left.threads().isEmpty()) {
            if (seat(attempt, number, left.threads().remove())) {
                return;
            }
        }
        WorkerThread thread = new WorkerThread(environment);
        seat(attempt, number, thread);
        environment.spawn("worker-" + number, thread, JobBudget.ofTask(plan.task()), () -> forget(run, thread));
    }

    /** Returns false if the thread has ended. */
    private boolean seat(Attempt attempt, int number, WorkerThread thread) {
        Optional<Actor> worker = thread.add(attempt.session, number, () -> ended(attempt, number));
        worker.ifPresent(actor -> {
            attempt.actors.put(number, actor);
            attempt.threads.put(number, thread);
        });
        return worker.isPresent();
    }

    private synchronized void forget(String run, WorkerThread thread) {
        Parked left = parked.get(run);
        if (left != null) {
            left.threads().remove(thread);
            if (left.threads().isEmpty()) {
                parked.remove(run);
            }
        }
    }

    /** Returns an attempt, new or running, or null if it is over. */
    private @Nullable Attempt admit(String run, long number, Plan plan) {
        if (number <= endedAttempts.getOrDefault(run, Long.MIN_VALUE)) {
            return null;
        }
        interrupt(run, number - 1);
        return running.computeIfAbsent(run, _ -> {
            SearchSession session = new SearchSession(environment, run, number, plan, this::deliver);
            // Workers delete their states on disk as they leave, but not if their process is killed.
            session.files().deleteSpilledBefore(number);
            return new Attempt(session);
        });
    }

    private void spawnCoordinator(Attempt attempt, Actor actor) {
        attempt.actors.put(SearchParty.COORDINATOR, actor);
        environment.spawn(
                "coordinator",
                actor,
                JobBudget.ofTask(attempt.session.plan().task()),
                () -> ended(attempt, SearchParty.COORDINATOR));
    }

    /** A node whose workers have left may be asked to join again, so only the coordinator's end is the attempt's. */
    private void ended(Attempt attempt, int number) {
        String run = attempt.session.run();
        synchronized (this) {
            attempt.actors.remove(number);
            attempt.threads.remove(number);
            if (number == SearchParty.COORDINATOR && attempt.session.isInterrupted()) {
                interrupt(run, attempt.session.attempt());
            } else if (number == SearchParty.COORDINATOR) {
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

        /** Those of its workers, by their numbers. Guarded by the host. */
        private final Map<Integer, WorkerThread> threads = new TreeMap<>();

        private final CompletableFuture<Void> idle = new CompletableFuture<>();

        Attempt(SearchSession session) {
            this.session = session;
        }
    }
}
