package org.reachline.explore.coordinator;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.Assignment;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.Exploration;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;
import org.reachline.explore.message.Plan;
import org.reachline.explore.table.Shape;
import org.reachline.task.CheckOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads one attempt: starts the workers from the newest usable checkpoint, and again whenever stored states are lost or
 * the encoding is outgrown. From each start, a {@link Steering} takes them on.
 */
public final class Coordinator extends Actor {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final int MAX_RECOVERIES = CheckpointLog.KEPT + 2;

    private final Session session;
    private final CheckOptions options;
    private final Waves waves;
    private final Checkpoints checkpoints;
    private final Handle handle;

    /** Is null until the workers have been reset for a start. Until then their reports tell of the one before. */
    private @Nullable Steering steering;

    private int recoveries;

    /** The outcome is held back until {@code freed} completes. */
    public Coordinator(Session session, CheckOptions options, CheckpointLog log, CompletableFuture<Void> freed) {
        handle = new Handle(this, freed);
        this.session = session;
        this.options = options;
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
        Balancer balancer = new Balancer(
                session, shape, manifest, options.spread() > 1, steering == null ? 1 : steering.unusedEpoch());
        steering = null;
        checkpoints.continueFrom(manifest);
        waves.enlist(
                adoptions.isEmpty()
                        ? balancer.layout().owners()
                        : session.group().workers(),
                () -> waves.send(new Order.Reset(manifest.encoding(), adoptions, manifest.peers(), false), report -> {
                    Ledger ledger = new Ledger(manifest, adoptions);
                    Steering started =
                            new Steering(session, options, waves, checkpoints, handle, this::leave, ledger, balancer);
                    steering = started;
                    if (absorb(report, ledger)) {
                        started.arrange(manifest.states());
                    }
                }));
    }

    /** Records a report, and returns false if it made the attempt start again. */
    private boolean absorb(Message.Report report, Ledger ledger) {
        List<Note.Lost> lost = report.notesOf(Note.Lost.class);
        List<Note.Outgrown> outgrown = report.notesOf(Note.Outgrown.class);
        if (!lost.isEmpty()) {
            lost.forEach(note -> checkpoints.markLost(note.segment()));
            recover();
        } else if (!outgrown.isEmpty()) {
            LOG.debug("the encoding is outgrown at {}", handle.progress());
            startFrom(Manifest.empty(session.graphs()
                    .widen(ledger.encoding(), outgrown.getFirst().source())));
        } else {
            ledger.record(report);
            handle.show(ledger.progress());
            report.notesOf(Note.Secured.class).forEach(note -> checkpoints.secured(note.segment()));
        }
        return lost.isEmpty() && outgrown.isEmpty();
    }

    @Override
    protected void receive(Message message) {
        switch (message) {
            case Message.Report report -> {
                Consumer<Message.Report> then = waves.answered();
                if (steering == null || absorb(report, steering.ledger())) {
                    then.accept(report);
                }
            }
            case Message.Walked walked -> {
                if (steering != null) {
                    steering.accept(walked);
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
}
