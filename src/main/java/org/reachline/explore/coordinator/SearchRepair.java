package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.message.WaveReport;
import org.reachline.explore.shard.ShardMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the {@link SurvivingOwners} of a fault to a consistent cut from which the search can go on. Each step ends at such a cut. Used by the
 * coordinator's thread.
 *
 * <ol>
 *   <li>They deliver what was on its way between them.
 *   <li>The lost shards get owners, and what they held in the plan's checkpoint. If a file of that cannot be read, they are emptied again.
 *   <li>Every owner fires again the steps that lead into those shards.
 *   <li>The entries are added again.
 * </ol>
 */
final class SearchRepair {
    private static final Logger LOG = LoggerFactory.getLogger(SearchRepair.class);

    /** The scheduler's log shows as much of a run's name. */
    static final int NAME_LENGTH = 8;

    private final SearchSession session;
    private final SearchController.Parts parts;
    private final Poller poller;
    private final RepairPlan plan;
    private final SurvivingOwners survivors;
    private final long startNanos;
    private WaveOrder.Assign assignment;
    private long loadNanos;

    SearchRepair(
            SearchSession session,
            SearchController.Parts parts,
            Poller poller,
            RepairPlan plan,
            WaveOrder.Assign assignment) {
        this.session = session;
        this.parts = parts;
        this.poller = poller;
        this.plan = plan;
        this.assignment = assignment;
        survivors = plan.survivors();
        startNanos = session.nanoTime();
    }

    /** {@code then} gets the assignment that holds at the end. */
    void start(Consumer<WaveOrder.Assign> then) {
        Runnable repair = () ->
                plan.checkpoint().ifPresentOrElse(saved -> restore(saved, then), () -> empty(() -> refire(null, then)));
        survivors.flush().ifPresentOrElse(flush -> settleAfter(survivors.workers(), flush, _ -> repair.run()), repair);
    }

    /** Returns for how long it had run when the lost shards were loaded. */
    long loadNanos() {
        return loadNanos;
    }

    private void empty(Runnable then) {

        parts.waves()
                .send(
                        assignment.owners(),
                        new WaveOrder.Repair(
                                parts.withPast(assignment), survivors.lost().toLongArray()),
                        _ -> then.run());
    }

    private void restore(Checkpoints.Saved saved, Consumer<WaveOrder.Assign> then) {
        // The states that met these goals will not be expanded again.
        saved.manifest().sightings().forEach(parts.ledger()::add);
        parts.ledger().noteContained(saved.pointer().id());
        empty(() -> FileDealer.load(plan.files(), assignment.owners(), plan.patience(), parts.waves(), poller, _ -> {
            if (parts.ledger().anyUnread()) {
                parts.ledger().forgetContained();
                assignment = new WaveOrder.Assign(assignment.epoch() + 1, assignment.owners(), assignment.map());
                empty(() -> refire(null, then));
            } else {
                refire(saved.pointer().id(), then);
            }
        }));
    }

    private void refire(@Nullable CheckpointId restored, Consumer<WaveOrder.Assign> then) {
        loadNanos = session.nanoTime() - startNanos;
        LOG.debug("the lost shards had owners after {} ms", TimeUnit.NANOSECONDS.toMillis(loadNanos));
        settleAfter(
                assignment.owners(),
                new WaveOrder.Refire(restored),
                _ -> settleAfter(assignment.owners(), new WaveOrder.Begin(), status -> {
                    checkState(restored == null || holdsCheckpoint(status), "a repair's counts do not add up");
                    end(restored == null ? "nothing" : "the last checkpoint", then);
                }));
    }

    /** Each shard holds at least what it held then. Only zones can become fewer, as one takes in others. */
    private boolean holdsCheckpoint(WaveReport status) {
        Manifest saved = plan.checkpoint().orElseThrow().manifest();
        return status.totalStates() >= saved.states()
                || Stream.of(saved, survivors.asCheckpoint())
                        .anyMatch(cut -> session.space().under(cut.encoding()).countsZones());
    }

    private void end(String source, Consumer<WaveOrder.Assign> then) {
        LOG.info(
                "Task {} goes on with the tables of {} of its {} owners. It made {} of {} shards again from {} in {} ms",
                Ascii.truncate(session.run(), NAME_LENGTH, ""),
                survivors.workers().size(),
                survivors.formerOwners(),
                survivors.lost().cardinality(),
                ShardMap.SHARDS,
                source,
                TimeUnit.NANOSECONDS.toMillis(session.nanoTime() - startNanos));
        then.accept(assignment);
    }

    private void settleAfter(List<SearchParty> workers, WaveOrder order, Consumer<WaveReport> then) {
        parts.waves().send(workers, order, _ -> poller.settle(then));
    }
}
