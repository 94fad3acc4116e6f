package org.reachline.explore.coordinator;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import java.util.concurrent.TimeUnit;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.ShardMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the survivors of a fault back to a checkpoint without emptying their tables. They remove the states that they have gained since. Then the lost shards
 * are loaded, and all pending states and counts. Used by the coordinator's thread.
 */
final class SearchRollback {
    private static final Logger LOG = LoggerFactory.getLogger(SearchRollback.class);

    private final SearchSession session;
    private final SearchController.Parts parts;
    private final Poller poller;
    private final RepairPlan plan;
    private final Checkpoints.Saved checkpoint;
    private final WaveOrder.Assign assignment;
    private final long startNanos;

    SearchRollback(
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
        checkpoint = plan.checkpoint().orElseThrow();
        startNanos = session.nanoTime();
    }

    /** Runs {@code then} at a cut at which the tables hold just the checkpoint, or {@code otherwise} if a file could not be read. */
    void start(Runnable then, Runnable otherwise) {
        WaveOrder order = new WaveOrder.RollBack(
                parts.withPast(assignment),
                plan.survivors().lost().toLongArray(),
                checkpoint.pointer().id());
        parts.waves()
                .send(
                        assignment.owners(),
                        order,
                        _ -> poller.settle(_ -> {
                            if (parts.ledger().anyUnread()) {
                                otherwise.run();
                            } else {
                                load(then, otherwise);
                            }
                        }));
    }

    private void load(Runnable then, Runnable otherwise) {
        long removingMillis = millis();
        FileDealer.load(plan.files(), assignment.owners(), plan.patience(), parts.waves(), poller, status -> {
            if (parts.ledger().anyUnread()) {
                otherwise.run();
                return;
            }
            checkState(status.totalStates() == checkpoint.manifest().states(), "a rollback's counts do not add up");
            LOG.info(
                    "Task {} goes back to its checkpoint with the tables of {} of its {} owners. It removed their later states in {} ms, and loaded {} of {} shards in {} ms",
                    Ascii.truncate(session.run(), SearchRepair.NAME_LENGTH, ""),
                    plan.survivors().workers().size(),
                    plan.survivors().formerOwners(),
                    removingMillis,
                    plan.survivors().lost().cardinality(),
                    ShardMap.SHARDS,
                    millis() - removingMillis);
            then.run();
        });
    }

    private long millis() {
        return TimeUnit.NANOSECONDS.toMillis(session.nanoTime() - startNanos);
    }
}
