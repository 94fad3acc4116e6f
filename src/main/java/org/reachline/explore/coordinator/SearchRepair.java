package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.LoadProgress;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.SearchPast;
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
 *   <li>The lost shards get owners, and what they held in the plan's checkpoint. Those of a file that cannot be read are emptied again. A further fault leaves
 *       them as far as they are loaded.
 *   <li>Every owner sends again the successors that lie in those shards.
 *   <li>The entries are added again, and the totals checked.
 * </ol>
 *
 * <p>Owners that cannot do the third step remove the states that they have found since the checkpoint, in place of the first.
 */
final class SearchRepair {
    private static final Logger LOG = LoggerFactory.getLogger(SearchRepair.class);

    /** The scheduler's log shows as much of a run's name. */
    private static final int NAME_LENGTH = 8;

    private final SearchSession session;
    private final SearchController.Parts parts;
    private final Poller poller;
    private final Consumer<SearchRepair> then;
    private final long startNanos;

    private RepairPlan plan;
    private WaveOrder.Assign assignment;

    private long preparedNanos;
    private long loadedNanos;

    SearchRepair(
            SearchSession session,
            SearchController.Parts parts,
            Poller poller,
            RepairPlan plan,
            WaveOrder.Assign assignment,
            Consumer<SearchRepair> then) {
        this.session = session;
        this.parts = parts;
        this.poller = poller;
        this.plan = plan;
        this.assignment = assignment;
        this.then = then;
        startNanos = session.nanoTime();
    }

    void start() {
        // The states that met these goals will not be expanded again.
        plan.checkpoint().ifPresent(saved -> saved.manifest().sightings().forEach(parts.ledger()::add));
        SurvivingOwners survivors = plan.survivors();
        Runnable deal = () -> empty(plan.emptied(), this::load);
        survivors.flush().ifPresentOrElse(flush -> settleAfter(survivors.workers(), flush, _ -> deal.run()), deal);
    }

    /** Returns the assignment that holds at the end. */
    WaveOrder.Assign assignment() {
        return assignment;
    }

    /** Returns for how long it had run when the lost shards were loaded. */
    long loadNanos() {
        return loadedNanos;
    }

    /** Returns the states of the newest checkpoint, unless that counts them in another way. Holders that are missing may yet return. */
    long statesStillSaved() {
        byte[] encoding = plan.survivors().asCheckpoint().encoding();
        boolean comparable = !session.space().under(encoding).countsZones()
                && parts.checkpoints().basis().stream()
                        .allMatch(saved -> Arrays.equals(saved.manifest().encoding(), encoding));
        return parts.checkpoints().committed().stream()
                .limit(comparable ? 1 : 0)
                .mapToLong(Pointer::states)
                .sum();
    }

    long nanos() {
        return session.nanoTime() - startNanos;
    }

    private @Nullable CheckpointId source() {
        return plan.checkpoint().map(saved -> saved.pointer().id()).orElse(null);
    }

    /** Whether owners that depend on their history have no use for it, since none is lost. */
    private boolean isIntact() {
        return plan.checkpoint().isEmpty()
                && plan.survivors().areIntact()
                && !session.space().refiresFromTables();
    }

    private void empty(BitSet shards, Runnable next) {
        parts.ledger().forgetContained();
        if (isIntact()) {
            plan.survivors().contained().forEach(parts.ledger()::noteContained);
        }
        Optional.ofNullable(source())
                .ifPresent(id -> parts.ledger()
                        .noteContained(
                                new SearchPast.Contained(id, plan.unsaved().toLongArray())));
        WaveOrder order = new WaveOrder.Repair(
                parts.withPast(assignment), shards.toLongArray(), source(), plan.rollsBack(), keepsLogs());
        settleAfter(assignment.owners(), order, _ -> next.run());
    }

    /** The attempt that has saved a checkpoint has deleted the logs of all older tables than its own. */
    private boolean keepsLogs() {
        return plan.checkpoint().isPresent()
                || parts.checkpoints().committed().stream()
                        .findFirst()
                        .map(newest -> plan.survivors().descendFrom(newest.id()))
                        .orElse(true);
    }

    private void load() {
        preparedNanos = nanos();
        if (!parts.ledger().takeUnread().isEmpty()) {
            parts.finish().spoilt();
        } else if (plan.checkpoint().isEmpty()) {
            refire();
        } else {
            new CheckpointLoad(parts, poller, assignment.owners(), plan.patience(), plan.needsFiles(), source())
                    .start(plan.files(session.space()), plan.loads(), this::afterLoad);
        }
    }

    private void afterLoad(WaveReport status) {
        List<String> unread = parts.ledger().takeUnread();
        if (plan.rollsBack()) {
            loadedNanos = nanos();
            checkState(
                    status.totalStates()
                            == plan.checkpoint().orElseThrow().manifest().states(),
                    "a rollback's counts do not add up");
            send(new WaveOrder.Match(plan.checkpoint().orElseThrow().pointer().id()), this::end);
        } else if (unread.isEmpty()) {
            refire();
        } else {
            doWithout(unread);
        }
    }

    private void doWithout(List<String> unread) {

        BitSet begun = plan.survivors().lostOrBehind();
        Optional<RepairPlan> partial = session.space().refiresFromTables()
                ? plan.without(session.space(), Set.copyOf(unread))
                : Optional.empty();
        assignment = new WaveOrder.Assign(assignment.epoch() + 1, assignment.owners(), assignment.map());
        plan = partial.orElseGet(plan::fromNothing);
        BitSet loaded = plan.restored();
        begun.andNot(loaded);
        if (partial.isPresent()) {
            send(completed(loaded), () -> empty(begun, this::refire));
        } else {
            empty(begun, this::refire);
        }
    }

    private WaveOrder completed(BitSet shards) {
        return new WaveOrder.Loaded(source(), List.of(LoadProgress.of(shards, LoadProgress.COMPLETE)));
    }

    /** No owner sends anything until all know that the load has ended. So a shard that is loaded again has nothing later. */
    private void refire() {
        loadedNanos = nanos();
        BitSet empty = plan.survivors().lostOrBehind();
        WaveOrder loaded = completed(empty);
        empty.andNot(plan.restored());
        WaveOrder refire =
                new WaveOrder.Refire(source(), plan.restored().toLongArray(), empty.toLongArray(), isIntact());
        send(loaded, () -> settleAfter(assignment.owners(), refire, _ -> addEntries()));
    }

    private void addEntries() {
        parts.waves()
                .send(
                        assignment.owners(),
                        new WaveOrder.Begin(),
                        begun -> poller.settleAnew(status -> {
                            long uncounted = begun.notesOf(Note.Uncounted.class).stream()
                                    .mapToLong(Note.Uncounted::states)
                                    .sum();
                            checkState(uncounted == 0 && holdsCheckpoint(status), "a repair's counts do not add up");
                            end();
                        }));
    }

    /** Each shard holds at least what it held then. Only zones can become fewer, as one takes in others. */
    private boolean holdsCheckpoint(WaveReport status) {
        return !plan.unsaved().isEmpty()
                || plan.checkpoint().map(Checkpoints.Saved::manifest).stream()
                        .allMatch(saved -> status.totalStates() >= saved.states()
                                || Stream.of(saved, plan.survivors().asCheckpoint())
                                        .anyMatch(cut -> session.space()
                                                .under(cut.encoding())
                                                .countsZones()));
    }

    private void end() {
        BitSet lost = plan.survivors().lost();
        BitSet loaded = plan.restored();
        loaded.and(lost);
        LOG.info(
                "Task {} goes {} with the tables of {} of its {} owners, after {} ms. Of {} shards it loaded {} in {} ms, and makes {} again from nothing",
                Ascii.truncate(session.run(), NAME_LENGTH, ""),
                plan.rollsBack() ? "back to its checkpoint" : "on",
                plan.survivors().workers().size(),
                plan.survivors().formerOwners(),
                TimeUnit.NANOSECONDS.toMillis(nanos()),
                ShardMap.SHARDS,
                loaded.cardinality(),
                TimeUnit.NANOSECONDS.toMillis(loadedNanos - preparedNanos),
                lost.cardinality() - loaded.cardinality());
        then.accept(this);
    }

    private void send(WaveOrder order, Runnable next) {
        parts.waves().send(assignment.owners(), order, _ -> next.run());
    }

    private void settleAfter(List<SearchParty> workers, WaveOrder order, Consumer<WaveReport> next) {
        parts.waves().send(workers, order, _ -> poller.settleAnew(next));
    }
}
