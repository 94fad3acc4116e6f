package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.guard.Floor;
import org.reachline.catalog.guard.Survey;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.raft.Replica;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the surveys of one run of a member, and admits it for as long as they allow. For one thread. */
final class Surveyor {
    private static final Logger LOG = LoggerFactory.getLogger(Surveyor.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Even a member that follows a leader must learn that it was replaced, or that the catalog was recovered. */
    private static final Duration REST = Duration.ofSeconds(2);

    private static final Duration REPORT_EVERY = Duration.ofSeconds(10);

    private final Transport transport;
    private final Replica replica;
    private final Listing listing;
    private final Function<Survey, Optional<Floor>> admission;
    private final Stopwatch sinceSurvey = Stopwatch.createStarted();
    private final Stopwatch sinceReport = Stopwatch.createStarted();
    private final Stopwatch sinceCallOnFormer = Stopwatch.createStarted();
    private boolean reportedCatchUp;
    private List<Peer> heardOf = List.of();

    /** The members without which this copy has gone on. It stays out of service also if their holders fall silent. */
    private @Nullable Roster missed;

    /** Until the member has caught up, the listed nodes are asked too. */
    Surveyor(Transport transport, Replica replica, Listing listing, Function<Survey, Optional<Floor>> admission) {
        this.transport = transport;
        this.replica = replica;
        this.listing = listing;
        this.admission = admission;
    }

    /** Takes a survey if one is due, which blocks for a short while. */
    Optional<Survey> survey() throws IOException {
        boolean caughtUp = replica.hasCaughtUp();
        if (caughtUp && !reportedCatchUp) {
            // A connection file names nobody who joins later, so what this one names is no news for this copy again.
            replica.updateRoster(roster -> roster.claimedBy(listing).having(listing.members()));
            LOG.info("This catalog member has caught up, and counts again");
        }
        reportedCatchUp = caughtUp;
        Optional<Group> news = replica.takeNews();
        if (caughtUp
                && news.isEmpty()
                && replica.leader().isPresent()
                && sinceSurvey.elapsed().compareTo(REST) < 0) {
            return Optional.empty();
        }
        List<Peer> former = replica.read(FormerMembers::in);
        replica.updateRoster(roster -> roster.having(former));
        Survey survey = ask(Stream.of(
                        replica.group().members(),
                        news.map(Group::members).orElse(List.of()),
                        missed == null ? List.<Peer>of() : missed.group().members(),
                        heardOf,
                        caughtUp ? List.<Peer>of() : listing.members())
                .flatMap(List::stream)
                .toList());
        heardOf = survey.group().members();
        sinceSurvey.reset().start();
        judge(survey);
        return Optional.of(survey);
    }

    /** Returns entries without which this member cannot be elected, if their holder cannot be elected either. */
    Optional<byte[]> fetchTail(Survey survey) {
        return survey.absentBetter()
                .filter(_ -> !replica.hasCaughtUp())
                .flatMap(better -> new CatalogRequest.Tail(survey.own())
                        .sendToAll(transport, List.of(better.member()), TIMEOUT).values().stream()
                                .findAny())
                .filter(tail -> tail.length > 0);
    }

    /** Asks some nodes, and then those that their answers name. */
    private Survey ask(List<Peer> nodes) throws IOException {
        CatalogRequest.Ask ask =
                new CatalogRequest.Ask(replica.standing(), replica.guard().run());
        callOnFormerMembers(ask);
        Map<Peer, CatalogRequest.Ask.Reply> answers = new HashMap<>();
        Set<Peer> asked = new HashSet<>();
        List<Peer> next = nodes;
        Survey survey;
        do {
            List<Peer> others = next.stream()
                    .filter(peer -> !peer.name().equals(transport.self().name()))
                    .distinct()
                    .toList();
            asked.addAll(next);
            answers.putAll(ask.sendToAll(transport, others, TIMEOUT));
            survey = surveyOf(answers);
            next = survey.named().stream().filter(peer -> !asked.contains(peer)).toList();
        } while (!next.isEmpty());
        for (MemberStanding other : survey.others()) {
            replica.learn(other);
        }
        return surveyOf(answers);
    }

    private Survey surveyOf(Map<Peer, CatalogRequest.Ask.Reply> answers) {
        MemberStanding own = replica.standing();
        return new Survey(
                own,
                counted(
                        own,
                        answers.values().stream()
                                .map(CatalogRequest.Ask.Reply::standing)
                                .filter(Objects::nonNull)
                                .distinct()
                                .toList()),
                answers.entrySet().stream()
                        .filter(answer -> answer.getValue().standing() == null)
                        .map(answer -> answer.getKey().name())
                        .collect(Collectors.toSet()));
    }

    /**
     * A copy that cannot show whose it is counts as an empty disk, if most members hold logs of this catalog. Once those
     * have caught up they take on the file's certificate, by which that copy knows them. Fewer could be the foreign ones.
     */
    private List<MemberStanding> counted(MemberStanding own, List<MemberStanding> others) {
        Predicate<MemberStanding> isFellow = other -> own.roster().sharesCatalogWith(other.roster());
        Set<String> holders = Stream.concat(Stream.of(own), others.stream().filter(isFellow))
                .filter(standing -> standing.holdsLog()
                        && !standing.last().equals(standing.group().start()))
                .map(standing -> standing.member().name())
                .collect(Collectors.toSet());
        boolean mostHold = Stream.of(own.group().members(), listing.members())
                .allMatch(members -> members.stream()
                                .map(Peer::name)
                                .filter(holders::contains)
                                .count()
                        > members.size() / 2);
        return others.stream()
                .filter(other -> mostHold || isFellow.test(other))
                .map(other -> isFellow.test(other) ? other : MemberStanding.wiped(other.member(), own.roster()))
                .toList();
    }

    private void judge(Survey survey) throws IOException {
        missed = survey.missed()
                .or(() -> Optional.ofNullable(missed))
                .filter(roster -> survey.own().lacks(roster) && !survey.copies().isUndone(roster))
                .orElse(null);
        if (missed != null) {
            replica.suspend();
            report("This catalog member's copy has missed that the members became "
                    + missed.group().names() + ", and serves nothing. It waits for a leader or for all of them");
        } else if (replica.hasLostWrites()) {
            report(
                    "This catalog member has the only copy, and its log has lost acknowledged writes. It waits for 'catalog recover'");
        } else if (!replica.hasCaughtUp()) {
            Optional<Floor> floor = admission.apply(survey);
            if (floor.isPresent()) {
                for (MemberStanding other : survey.others()) {
                    replica.updateRoster(
                            own -> own.presumed() ? own.knownBy(other.roster().certificates()) : own);
                }
                replica.admit(floor.get());
            } else {
                report(obstacle(survey));
            }
        } else {
            learnFormerMembers(survey);
            takeTheLeadersDate(survey);
        }
    }

    /** A snapshot hides changes of members that cancel out. A disk from between them would seem newer than this one. */
    private void takeTheLeadersDate(Survey survey) throws IOException {
        MemberStanding own = survey.own();
        for (MemberStanding other : survey.others()) {
            Roster later = other.roster();
            if (other.leads()
                    && other.term() == own.term()
                    && own.last().term() == own.term()
                    && own.last().compareTo(later.since()) >= 0) {
                replica.updateRoster(roster ->
                        roster.group().equals(later.group()) && roster.since().compareTo(later.since()) < 0
                                ? roster.changedTo(later.group(), later.since())
                                : roster);
            }
        }
    }

    /** A former member may be known only from one member's old connection file, and that one may lose its disk. */
    private void learnFormerMembers(Survey survey) throws IOException {
        for (MemberStanding other : survey.others()) {
            if (other.admitted()
                    && other.roster().group().equals(survey.own().roster().group())) {
                replica.updateRoster(own -> own.having(other.roster().formerMembers()));
            }
        }
    }

    /**
     * The question alone tells them of the present members. Most are gone for good, so no answer is waited for.
     * After a recovery they are also called while nobody leads, so that the next one does not start from their old copies.
     */
    private void callOnFormerMembers(CatalogRequest.Ask ask) {
        boolean lacksLeader = replica.leader().isEmpty()
                && ask.asker().group().generation() > Group.FIRST_GENERATION
                && ask.asker().holdsLog();
        if (replica.leadingTerm().isPresent()
                || (lacksLeader && sinceCallOnFormer.elapsed().compareTo(REST) >= 0)) {
            sinceCallOnFormer.reset().start();
            for (Peer former : ask.asker().roster().formerMembers()) {
                var _ = ask.send(transport, former, TIMEOUT);
            }
            // The question would make a namesake join as a second member of its name. A fence stops only an older copy.
            Roster own = ask.asker().roster();
            for (Peer namesake : own.namesakes()) {
                var _ = new CatalogRequest.Fence(transport.self(), own).send(transport, namesake, TIMEOUT);
            }
        }
    }

    private String obstacle(Survey survey) {
        Roster own = survey.own().roster();
        if (survey.showsLoss()) {
            return "Every catalog member's log has lost acknowledged writes. They wait for 'catalog recover'";
        }
        if (survey.own().standsOutside()
                && survey.own().holdsLog()
                && survey.others().stream().noneMatch(MemberStanding::holdsLog)) {
            return "This node is not one of its copy's members "
                    + survey.own().group().names()
                    + ", and none of them has answered with a copy. If it is a backup that was restored, run 'catalog recover' and name this node";
        }
        if (survey.silent().isEmpty() && survey.isPassedOver()) {
            return "Other nodes have gone on from a copy that is older than this catalog member's, with the members "
                    + survey.group().names() + ". It keeps its copy, and waits for the operator";
        }
        String wait = "This catalog member has restarted, and waits for a leader or for all members. No answer from: "
                + survey.silent();
        return own.certificates().contains(listing.certificate())
                ? wait + ". If they are gone for good, run 'catalog recover'"
                : wait
                        + ". Its copy has never run with this connection file's credentials, and may be another cluster's";
    }

    private void report(String obstacle) {
        if (sinceReport.elapsed().compareTo(REPORT_EVERY) >= 0) {
            sinceReport.reset().start();
            LOG.warn(obstacle);
        }
    }
}
