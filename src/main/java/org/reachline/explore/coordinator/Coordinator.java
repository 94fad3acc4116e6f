package org.reachline.explore.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Counts;
import org.reachline.explore.message.Layout;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Plan;
import org.reachline.explore.table.Shape;
import org.reachline.model.Model;
import org.reachline.task.CheckOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads one attempt. Every decision that needs a true global count is made at a consistent cut: all workers hold, and
 * have received all that they sent. There the attempt ends if the frontier is empty, and otherwise may take a
 * checkpoint or a new layout. Between cuts the workers explore with no barrier.
 */
public final class Coordinator extends Actor {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final int MAX_RECOVERIES = CheckpointLog.KEPT + 2;
    private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Session session;
    private final CheckOptions options;
    private final Plan plan;
    private final Waves waves;
    private final Checkpoints checkpoints;
    private final Handle handle;
    private @Nullable Ledger ledger;
    private @Nullable Balancer balancer;
    private @Nullable Tracer tracer;
    private long checkpointNanos;
    private int recoveries;
    private int epoch;

    /** The outcome is held back until {@code freed} completes. */
    public Coordinator(Session session, CheckOptions options, CheckpointLog log, CompletableFuture<Void> freed) {
        handle = new Handle(this, freed);
        this.session = session;
        this.options = options;
        plan = session.group().plan();
        waves = new Waves(session, this);
        checkpoints = new Checkpoints(session, this, log, Pointer.readAll(log.entries()));
        execute(this::recover);
    }

    /** Returns the plan of an attempt that continues the checkpoints in a log. */
    public static Plan plan(Assignment assignment, CheckpointLog log) {
        int generation = Pointer.readAll(log.entries()).stream()
                .mapToInt(pointer -> pointer.generation() + 1)
                .max()
                .orElse(0);
        return new Plan(
                assignment.attempt(),
                generation,
                assignment.task(),
                assignment.options().reuse(),
                assignment.members(),
                assignment.spares());
    }

    public Exploration exploration() {
        return handle;
    }

    private void recover() {
        if (recoveries++ > MAX_RECOVERIES) {
            throw new InterruptedAttemptException("stored states keep getting lost");
        }
        checkpoints.findNewest(found ->
                startFrom(found.orElseGet(() -> Manifest.empty(session.graphs().chooseEncoding()))));
    }

    private void startFrom(Manifest manifest) {
        List<Order.Adoption> adoptions = Keepers.adoptions(manifest, session.group());
        Shape shape = Shape.of(session.graph(manifest.encoding()));
        balancer = new Balancer(session, shape, manifest, options.spread() > 1, epoch + 1);
        ledger = null;
        tracer = null;
        checkpoints.continueFrom(manifest);
        checkpointNanos = now();
        waves.enlist(
                adoptions.isEmpty()
                        ? balancer.layout().owners()
                        : session.group().workers(),
                plan,
                () -> waves.send(new Order.Reset(manifest.encoding(), adoptions, manifest.peers(), false), report -> {
                    ledger = new Ledger(manifest, adoptions);
                    if (absorb(report)) {
                        arrange(manifest.states());
                    }
                }));
    }

    /** Takes on the balancer's layout. No batch is in flight, or all in flight are abandoned. */
    private void arrange(long states) {
        Layout layout = balancer().layout();
        if (layout.owners() > waves.span()) {
            waves.enlist(
                    layout.owners(),
                    plan,
                    () -> waves.send(
                            new Order.Reset(ledger().encoding(), List.of(), List.of(), true), _ -> arrange(states)));
            return;
        }
        LOG.debug(
                "epoch {}: {} owners by {} bits, at {}",
                layout.epoch(),
                layout.owners(),
                layout.ownerBits(),
                handle.progress());
        epoch = layout.epoch();
        waves.send(new Order.Arrange(layout, states), _ -> restore());
    }

    private void restore() {
        poll(Order.Phase.RESTORE, counts -> {
            if (counts.unrestored() > 0 || !counts.drained()) {
                waves.soon(this::restore);
                return;
            }
            ledger().requireBalanced();
            balancer().exploringFrom(now());
            explore();
        });
    }

    private void explore() {
        poll(Order.Phase.EXPLORE, counts -> {
            ledger().requireWithin(options.maxStates());
            balancer().observe(counts, now());
            boolean mayBeOver = (counts.frontier() == 0 && counts.drained()) || stopsAtFault();
            if (mayBeOver || checkpointDue()) {
                cut(this::checkpointIfDue);
            } else if (balancer().wantsSurvey(counts, now())) {
                survey();
            } else {
                waves.afterPause(this::explore);
            }
        });
    }

    private void survey() {
        waves.send(new Order.Survey(balancer().sampleStates(waves.span())), report -> {
            if (balancer().reconsider(report.counts(), report.notesOf(Note.Load.class), now())) {
                cut(() -> arrange(ledger().counts().visited()));
            } else {
                explore();
            }
        });
    }

    /** Reaches a consistent cut, and there either finishes or goes on as told. */
    private void cut(Runnable ifUnfinished) {
        poll(Order.Phase.HOLD, counts -> {
            if (!counts.drained()) {
                waves.soon(() -> cut(ifUnfinished));
                return;
            }
            ledger().requireBalanced();
            ledger().requireWithin(options.maxStates());
            if (stopsAtFault()) {
                trace(false, List.of(ledger().firstFault().orElseThrow()));
            } else if (counts.frontier() == 0) {
                trace(true, ledger().findings());
            } else {
                ifUnfinished.run();
            }
        });
    }

    private boolean stopsAtFault() {
        return options.failFast() && ledger().firstFault().isPresent();
    }

    private boolean checkpointDue() {
        return !checkpoints.busy()
                && (handle.suspending()
                        || now() - checkpointNanos >= TimeUnit.MILLISECONDS.toNanos(options.checkpointMillis()));
    }

    private void checkpointIfDue() {
        if (!checkpointDue()) {
            explore();
            return;
        }
        boolean handingOver = handle.suspending();
        checkpointNanos = now();
        waves.send(new Order.Cut(), report -> {
            checkpoints.begin(
                    ledger().cut(
                                    report.notesOf(Note.Unexpanded.class),
                                    balancer().layout().ownerBits(),
                                    handingOver),
                    report.notesOf(Note.Sealed.class));
            if (handingOver) {
                handOver();
            } else {
                // The pause keeps checkpoints, however often they are asked for, from leaving no time to explore.
                poll(Order.Phase.EXPLORE, _ -> waves.afterPause(this::explore));
            }
        });
    }

    private void handOver() {
        if (!checkpoints.busy() || now() - checkpointNanos > HANDOVER_NANOS) {
            throw new InterruptedAttemptException("suspended");
        }
        waves.poll(Order.Phase.HOLD, _ -> waves.afterPause(this::handOver));
    }

    private void trace(boolean complete, List<Note.Found> findings) {
        LOG.debug("explored: {}", ledger().counts());
        tracer = new Tracer(ledger(), epoch, findings, waves::tell);
        awaitTraces(tracer, complete);
    }

    private void awaitTraces(Tracer traces, boolean complete) {
        if (!traces.finished()) {
            waves.afterPause(() -> poll(Order.Phase.HOLD, _ -> awaitTraces(traces, complete)));
            return;
        }
        leave();
        Model model = session.task().model();
        handle.complete(ledger().outcome(model, complete, traces.witnesses(model, session.graph(ledger().encoding()))));
    }

    private void poll(Order.Phase phase, Consumer<Counts> then) {
        waves.poll(phase, report -> {
            Counts counts = report.counts();
            waves.requireProgress(counts.received()
                    + counts.sent()
                    + ledger().progress().states()
                    - counts.frontier()
                    - counts.unrestored()
                    + (tracer == null ? 0 : tracer.replies()));
            then.accept(counts);
        });
    }

    /** Records a report, and returns false if it made the attempt start again. */
    private boolean absorb(Message.Report report) {
        List<Note.Lost> lost = report.notesOf(Note.Lost.class);
        List<Note.Outgrown> outgrown = report.notesOf(Note.Outgrown.class);
        if (!lost.isEmpty()) {
            lost.forEach(note -> checkpoints.markLost(note.segment()));
            recover();
        } else if (!outgrown.isEmpty()) {
            LOG.debug("the encoding is outgrown at {}", handle.progress());
            startFrom(Manifest.empty(session.graphs()
                    .widen(ledger().encoding(), outgrown.getFirst().source())));
        } else {
            ledger().record(report);
            handle.show(ledger().progress());
            report.notesOf(Note.Secured.class).forEach(note -> checkpoints.secured(note.segment()));
        }
        return lost.isEmpty() && outgrown.isEmpty();
    }

    @Override
    protected void receive(Message message) {
        switch (message) {
            case Message.Report report -> {
                Consumer<Message.Report> then = waves.answered();
                if (ledger == null || absorb(report)) {
                    then.accept(report);
                }
            }
            case Message.Walked walked -> {
                if (tracer != null) {
                    tracer.accept(walked);
                }
            }
            case Message.Failure failure -> fail(failure);
            default -> fail(new Message.Failure(null, "aborted"));
        }
    }

    @Override
    protected long advance() {
        return waves.advance();
    }

    @Override
    protected void fail(Message.Failure failure) {
        leave();
        handle.fail(failure);
    }

    private void leave() {
        end();
        waves.tell(new Message.Stop());
    }

    private Ledger ledger() {
        return requireNonNull(ledger);
    }

    private Balancer balancer() {
        return requireNonNull(balancer);
    }

    private long now() {
        return session.environment().nanoTime();
    }
}
