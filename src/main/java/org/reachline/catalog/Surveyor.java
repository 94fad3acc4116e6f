package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Survey;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Request;
import org.reachline.catalog.protocol.Standing;
import org.reachline.catalog.raft.Replica;
import org.reachline.transport.Peer;
import org.reachline.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the surveys of one run of a member, and admits it once they allow. For one thread. */
final class Surveyor {
    private static final Logger LOG = LoggerFactory.getLogger(Surveyor.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Even a member that has caught up must learn that it was replaced, or that the catalog was recovered. */
    private static final Duration REST = Duration.ofSeconds(2);

    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

    private final Transport transport;
    private final Replica replica;
    private final List<Peer> listed;
    private final Function<Survey, Optional<Floor>> admission;
    private final Stopwatch sinceSurvey = Stopwatch.createStarted();
    private final Stopwatch sinceReport = Stopwatch.createStarted();
    private boolean reportedCatchUp;
    private List<Peer> heardOf = List.of();

    /** Until the member has caught up, the listed nodes are asked too. */
    Surveyor(Transport transport, Replica replica, List<Peer> listed, Function<Survey, Optional<Floor>> admission) {
        this.transport = transport;
        this.replica = replica;
        this.listed = listed;
        this.admission = admission;
    }

    /** Takes a survey if one is due, which blocks for a short while. */
    Optional<Survey> survey() throws IOException {
        if (!reportedCatchUp && replica.hasCaughtUp()) {
            reportedCatchUp = true;
            LOG.info("This catalog member has caught up, and counts again");
        }
        if (replica.hasCaughtUp() && sinceSurvey.elapsed().compareTo(REST) < 0) {
            return Optional.empty();
        }
        Group group = replica.group();
        String self = transport.self().name();
        List<Peer> asked = Stream.of(group.members(), heardOf, replica.hasCaughtUp() ? List.<Peer>of() : listed)
                .flatMap(List::stream)
                .filter(peer -> !peer.name().equals(self))
                .distinct()
                .toList();
        Request.Ask ask = new Request.Ask(group, self, replica.guard().run());
        callOnFormerMembers(ask);
        Map<Peer, Standing> answers = ask.sendToAll(transport, asked, TIMEOUT);
        Survey survey = new Survey(
                replica.standing(), answers.values().stream().distinct().toList());
        heardOf = survey.group().members();
        sinceSurvey.reset().start();
        if (replica.hasLostWrites()) {
            report(
                    "This catalog member has the only copy, and its log has lost acknowledged writes. It waits for 'catalog recover'");
        } else if (!replica.hasCaughtUp()) {
            admission.apply(survey).ifPresentOrElse(replica.guard()::admit, () -> reportWait(survey));
        }
        return Optional.of(survey);
    }

    /** The question alone tells them of this generation. Most are gone for good, so no answer is waited for. */
    private void callOnFormerMembers(Request.Ask ask) throws IOException {
        if (replica.leadingTerm().isPresent()) {
            for (Peer former : replica.read(FormerMembers::in)) {
                var _ = ask.send(transport, former, TIMEOUT);
            }
        }
    }

    private void reportWait(Survey survey) {
        if (survey.showsLoss()) {
            report("Every catalog member's log has lost acknowledged writes. They wait for 'catalog recover'");
            return;
        }
        report("This catalog member has restarted, and waits for a leader or for all members. No answer from: "
                + survey.silent());
    }

    private void report(String obstacle) {
        if (sinceReport.elapsed().compareTo(REPORT_EVERY) >= 0) {
            sinceReport.reset().start();
            LOG.warn(obstacle);
        }
    }
}
