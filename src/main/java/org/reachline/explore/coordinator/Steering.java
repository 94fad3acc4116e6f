package org.reachline.explore.coordinator;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.InterruptedAttemptException;
import org.reachline.explore.group.Session;
import org.reachline.explore.message.Counts;
import org.reachline.explore.message.Layout;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;
import org.reachline.model.Model;
import org.reachline.task.CheckOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the workers from one starting point to the answer. Used by the coordinator's thread.
 *
 * <p>Every decision that needs a true global count is made at a consistent cut: all workers hold, and have received all
 * that they sent. There the attempt ends if the frontier is empty, and otherwise may take a checkpoint or a new layout.
 * Between cuts the workers explore with no barrier.
 */
final class Steering {
    private static final Logger LOG = LoggerFactory.getLogger(Steering.class);
    private static final long HANDOVER_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Session session;
    private final CheckOptions options;
    private final Waves waves;
    private final Checkpoints checkpoints;
    private final Handle handle;
    private final Runnable leave;
    private final Ledger ledger;
    private final Balancer balancer;
    private @Nullable Tracer tracer;

    /** That of the layout which the workers have. The balancer may have chosen the next. */
    private int epoch;

    /** {@code leave} ends the coordinator and its workers. */
    Steering(
            Session session,
            CheckOptions options,
            Waves waves,
            Checkpoints checkpoints,
            Handle handle,
            Runnable leave,
            Ledger ledger,
            Balancer balancer) {
        this.session = session;
        this.options = options;
        this.waves = waves;
        this.checkpoints = checkpoints;
        this.handle = handle;
        this.leave = leave;
        this.ledger = ledger;
        this.balancer = balancer;
    }

    Ledger ledger() {
        return ledger;
    }

    /** Returns an epoch that no layout has had. */
    int unusedEpoch() {
        return balancer.layout().epoch() + 1;
    }

    void accept(Message.Walked walked) {
        if (tracer != null) {
            tracer.accept(walked);
        }
    }

    /** Takes on the balancer's layout. No batch is in flight, or all in flight are abandoned. */
    void arrange(long states) {
        Layout layout = balancer.layout();
        if (layout.owners() > waves.span()) {
            waves.enlist(
                    layout.owners(),
                    () -> waves.send(
                            new Order.Reset(ledger.encoding(), List.of(), List.of(), true), _ -> arrange(states)));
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
            ledger.requireBalanced();
            balancer.exploringFrom(now());
            explore();
        });
    }

    private void explore() {
        poll(Order.Phase.EXPLORE, counts -> {
            ledger.requireWithin(options.maxStates());
            balancer.observe(counts, now());
            boolean mayBeOver = (counts.frontier() == 0 && counts.drained()) || stopsAtFault();
            if (mayBeOver || checkpointDue()) {
                cut(this::checkpointIfDue);
            } else if (balancer.wantsSurvey(counts, now())) {
                survey();
            } else {
                waves.afterPause(this::explore);
            }
        });
    }

    private void survey() {
        waves.send(new Order.Survey(balancer.sampleStates(waves.span())), report -> {
            if (balancer.reconsider(report.counts(), report.notesOf(Note.Load.class), now())) {
                cut(() -> arrange(ledger.counts().visited()));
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
            ledger.requireBalanced();
            ledger.requireWithin(options.maxStates());
            if (stopsAtFault()) {
                trace(false, List.of(ledger.firstFault().orElseThrow()));
            } else if (counts.frontier() == 0) {
                trace(true, ledger.findings());
            } else {
                ifUnfinished.run();
            }
        });
    }

    private boolean stopsAtFault() {
        return options.failFast() && ledger.firstFault().isPresent();
    }

    private boolean checkpointDue() {
        return !checkpoints.busy()
                && (handle.suspending()
                        || checkpoints.sinceCutNanos() >= TimeUnit.MILLISECONDS.toNanos(options.checkpointMillis()));
    }

    private void checkpointIfDue() {
        if (!checkpointDue()) {
            explore();
            return;
        }
        boolean handingOver = handle.suspending();
        checkpoints.cutting();
        waves.send(new Order.Cut(), report -> {
            checkpoints.begin(
                    ledger.cut(
                            report.notesOf(Note.Unexpanded.class),
                            balancer.layout().ownerBits(),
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
        if (!checkpoints.busy() || checkpoints.sinceCutNanos() > HANDOVER_NANOS) {
            throw new InterruptedAttemptException("suspended");
        }
        waves.poll(Order.Phase.HOLD, _ -> waves.afterPause(this::handOver));
    }

    private void trace(boolean complete, List<Note.Found> findings) {
        LOG.debug("explored: {}", ledger.counts());
        tracer = new Tracer(ledger, epoch, findings, waves::tell);
        awaitTraces(tracer, complete);
    }

    private void awaitTraces(Tracer traces, boolean complete) {
        if (!traces.finished()) {
            waves.afterPause(() -> poll(Order.Phase.HOLD, _ -> awaitTraces(traces, complete)));
            return;
        }
        leave.run();
        Model model = session.task().model();
        handle.complete(ledger.outcome(model, complete, traces.witnesses(model, session.graph(ledger.encoding()))));
    }

    private void poll(Order.Phase phase, Consumer<Counts> then) {
        waves.poll(phase, report -> {
            Counts counts = report.counts();
            waves.requireProgress(counts.received()
                    + counts.sent()
                    + ledger.progress().states()
                    - counts.frontier()
                    - counts.unrestored()
                    + (tracer == null ? 0 : tracer.replies()));
            then.accept(counts);
        });
    }

    private long now() {
        return session.environment().nanoTime();
    }
}
