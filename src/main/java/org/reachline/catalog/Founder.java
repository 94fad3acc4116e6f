package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.MemberTuning;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a {@link Founding} when the members have no leader and all of them answer, and otherwise says what they wait for. A broken founding is
 * repeated. For one thread.
 */
final class Founder {
    private static final Logger LOG = LoggerFactory.getLogger(Founder.class);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

    private final Transport transport;
    private final FoundingTimer timer;

    private final Runnable stopClosedRun;
    private final Stopwatch sinceReport = Stopwatch.createStarted();

    private volatile boolean awaitsRecovery;

    Founder(Transport transport, MemberTuning tuning, Runnable stopClosedRun) {
        this.transport = transport;
        this.stopClosedRun = stopClosedRun;
        timer = new FoundingTimer(tuning);
    }

    /** Is to be called in place of {@link #review} while there is a leader. */
    void rest() {
        awaitsRecovery = false;
        timer.reset();
        sinceReport.reset().start();
    }

    /** Tells whether the last founding found that only the operator can accept the members' disks. For any thread. */
    boolean awaitsRecovery() {
        return awaitsRecovery;
    }

    /** Founds a group if that is due, which blocks for a few seconds at most. */
    void review(Census census, MemberStanding own, Roster roster) {

        List<Peer> members = roster.group().members();
        int rank = Iterables.indexOf(members, member -> census.has(member, own::isOfSameNodeAs));
        List<Peer> silent = census.silent(Stream.concat(members.stream(), census.strangers(roster).stream())
                .toList());
        if (rank < 0 || own.listing().trustIn(roster) == Listing.Trust.FOREIGN) {
            report(
                    "This node holds a copy of the catalog, but is not one of its members "
                            + roster.group().names()
                            + " under this connection file, and has found no leader. If the copy is another cluster's, start this node with an empty folder. If it is a backup that was restored, run 'catalog recover' and name this node");
        } else if (!silent.isEmpty()) {
            // The member may return with another disk.
            awaitsRecovery = false;
            timer.hold();
            report("This catalog member waits for a leader or for all members. No answer from: "
                    + silent.stream().map(Peer::name).distinct().toList()
                    + ". If they run another release, stop all nodes and start them with one. If they stay away, run "
                    + (roster.group().hasMajority(member -> census.has(member, MemberStanding::holdsCopy))
                            ? "'catalog recover --nothing-restored', unless an image of a disk was put back"
                            : "'catalog recover'"));
        } else if (!new Claims(census, own.listing()).allow(roster)) {
            timer.hold();
            report(Claims.SEVERAL_CLUSTERS);
        } else if (timer.isDue(census, roster.group(), rank)) {
            Founding.Outcome outcome = new Founding(
                            transport, roster, own.listing().certificate(), census, READ_TIMEOUT)
                    .attempt(stopClosedRun);
            if (outcome.kind() == Founding.Outcome.Kind.STARTED
                    || outcome.kind() == Founding.Outcome.Kind.MAY_LACK_WRITES) {
                awaitsRecovery = outcome.kind() == Founding.Outcome.Kind.MAY_LACK_WRITES;
            }
            if (!outcome.cause().isEmpty()) {
                report(outcome.cause());
            }
        }
    }

    private void report(String obstacle) {
        if (sinceReport.elapsed().compareTo(REPORT_EVERY) >= 0) {
            sinceReport.reset().start();
            LOG.warn(obstacle);
        }
    }
}
