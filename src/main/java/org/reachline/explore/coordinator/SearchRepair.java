package org.reachline.explore.coordinator;

import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.ShardMap;
import org.reachline.explore.message.WaveOrder;
import java.util.function.LongConsumer;
import org.reachline.explore.group.SearchSession;
import java.util.List;
import java.util.concurrent.TimeUnit;
import com.google.common.base.Ascii;
import org.slf4j.LoggerFactory;
import org.slf4j.Logger;
/**
 * Takes the {@link Survivors} of a fault to a consistent cut from which the search can go on. Each step ends at such a cut. Used by the
 * coordinator's thread.
 *
 * <ol>
 *   <li>They deliver what was on its way between them.
 *   <li>The lost shards get owners, and are empty.
 *   <li>Every owner fires again the steps that lead into those shards.
 *   <li>The entries are added again.
 * </ol>
 */
final class SearchRepair {
    private static final Logger LOG = LoggerFactory.getLogger(SearchRepair.class);

    private final SearchSession session;
    private final Waves waves;
    private final Poller poller;
    private final Survivors survivors;
    private final WaveOrder.Assign assignment;
    private final long startNanos;

    SearchRepair(SearchSession session, Waves waves, Poller poller, Survivors survivors, WaveOrder.Assign assignment) {
        this.session = session;
        this.waves = waves;
        this.poller = poller;
        this.survivors = survivors;
        this.assignment = assignment;
        startNanos = session.nanoTime();
    }

    /** {@code then} gets the nanoseconds that it has taken. */
    void start(LongConsumer then) {
        Runnable repair = () -> waves.send(assignment.owners(), new WaveOrder.Repair(assignment, survivors.lost().toLongArray()), _ -> refire(then));
        survivors.flush().ifPresentOrElse(flush -> settleAfter(survivors.workers(), flush, repair), repair);
    }

    private void refire(LongConsumer then) {
        settleAfter(assignment.owners(), new WaveOrder.Refire(), () -> settleAfter(assignment.owners(), new WaveOrder.Begin(), () -> {
            long nanos = session.nanoTime() - startNanos;
            LOG.info("Task {} goes on with the tables of {} of its {} owners. Repairing {} of {} shards took {} ms", Ascii.truncate(session.run(), 8, ""),
                    survivors.workers().size(), survivors.formerOwners(), survivors.lost().cardinality(), ShardMap.SHARDS, TimeUnit.NANOSECONDS.toMillis(nanos));
            then.accept(nanos);
        }));
    }

    private void settleAfter(List<SearchParty> workers, WaveOrder order, Runnable then) {
        waves.send(workers, order, _ -> poller.settle(_ -> then.run()));
    }
}
