package org.reachline.catalog;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * One run of {@code catalog recover --nothing-restored}: a {@link Founding} of the same catalog, with the same members, while a minority of them is
 * silent. The operator's word counts only while this runs. It can be repeated after any failure.
 */
final class RestartCommand {
    /** A busy member may miss a look. */
    private static final int LEAST_LOOKS = 4;

    /** How long members that are enough for that get to start or to elect by themselves. */
    private static final Duration TIME_TO_START = Duration.ofSeconds(15);

    private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);
    private static final int MOST_ATTEMPTS = 5;
    private static final String LAST_RESORT = ". Start more members, or run 'catalog recover' without the option";

    private final Transport transport;
    private final OperatorCalls calls;
    private final Listing file;

    RestartCommand(Transport transport, Listing file, List<String> gone) {
        this.transport = transport;
        this.file = file;
        calls = new OperatorCalls(transport, file.catalogId(), gone);
    }

    /** Returns once the catalog has a leader, with the members that it was started without. */
    List<Peer> run() throws IOException, InterruptedException {
        List<Peer> absent = List.of();
        String obstacle = "";
        for (int attempts = 0; ; attempts++) {
            Census census = awaitStandstill().orElse(null);
            if (census == null) {
                return absent;
            }
            if (attempts == MOST_ATTEMPTS) {
                throw new IOException(
                        "the catalog has not started, for a cause that the members' logs name. Nothing is lost: mend that, and run this again. "
                                + obstacle);
            }
            Roster roster = requireList(census);
            requireMajority(census, roster);
            absent = census.silent(roster.group().members());
            Founding.Outcome outcome =
                    new Founding(transport, roster, file.certificate(), census, READ_TIMEOUT).attempt(() -> {});
            obstacle = outcome.cause();
            if (outcome.kind() == Founding.Outcome.Kind.REFUSED
                    || outcome.kind() == Founding.Outcome.Kind.MAY_LACK_WRITES) {
                throw new IOException("the catalog was not started. " + obstacle);
            }
        }
    }

    /** Returns a census once the members get no further by themselves, or nothing if they have a leader. */
    private Optional<Census> awaitStandstill() throws InterruptedException {
        Stopwatch time = AwakeClock.startWatch();
        Roster news = null;
        for (int look = 1; ; look++, Thread.sleep(OperatorCalls.PAUSE)) {
            Census census = calls.census(file.members(), news, Roster::seen);
            if (calls.hasConfirmedLeader(census.ofCatalog(file.catalogId()))) {
                return Optional.empty();
            }
            news = newestIn(census).orElse(null);
            // A large catalog may take any time to be seeded, and a disk that hangs looks the same.
            boolean isAtWork = census.standings().anyMatch(MemberStanding::busy);
            boolean mayStart = census.electable().findAny().isPresent()
                    || (news != null && census.silent(news.group().members()).isEmpty());
            Duration patience = isAtWork ? READ_TIMEOUT : mayStart ? TIME_TO_START : Duration.ZERO;
            if (look >= LEAST_LOOKS && time.elapsed().compareTo(patience) >= 0) {
                return Optional.of(census);
            }
        }
    }

    private Optional<Roster> newestIn(Census census) {
        return census.standings()
                .flatMap(node -> Stream.ofNullable(node.roster()))
                .reduce(file::choose);
    }

    /** Throws if an answer shows that the operator's word is wrong, or that the copies may be another cluster's. */
    private Roster requireList(Census census) throws IOException {
        Roster roster = newestIn(census)
                .filter(list -> file.trustIn(list) != Listing.Trust.FOREIGN)
                .orElseThrow(() -> calls.failure(
                        "nothing was changed, since no node that answers has a copy of the catalog", LAST_RESORT));
        if (!new Claims(census, file).allow(roster)) {
            throw new IOException("nothing was changed. " + Claims.SEVERAL_CLUSTERS);
        }
        if (roster.lineage().awaitsFirstStart()
                || !file.allows(roster)
                || !census.standings()
                        .allMatch(node -> node.listing().allows(roster)
                                && (node.roster() == null
                                        || !node.roster().lineage().isRivalOf(roster.lineage())))) {
            throw new IOException(
                    "nothing was changed, since a recovery has run without these members, or has not ended"
                            + LAST_RESORT);
        }
        List<String> unknown = census.silent(census.strangers(roster)).stream()
                .filter(node -> !roster.hasSeen(node))
                .map(Peer::name)
                .distinct()
                .toList();
        if (!unknown.isEmpty()) {
            throw new IOException(
                    "nothing was changed, since a connection file names %s, of which these disks know nothing, so they may be out of date%s"
                            .formatted(unknown, LAST_RESORT));
        }
        calls.requireSameRelease(census, roster.group().members());
        return roster;
    }

    /** No run is closed unless the founding looks possible. A copy that a group still runs on is judged once it is closed. */
    private void requireMajority(Census census, Roster roster) throws IOException {
        Map<Peer, CatalogRequest.Read.Reply> replies = new CatalogRequest.Read(roster)
                .sendToAll(transport, census.answers().keySet(), READ_TIMEOUT);
        List<Peer> sound = roster.group().members().stream()
                .filter(member -> Stream.ofNullable(replies.get(Group.addressOf(member)))
                        .anyMatch(reply -> Founding.hasItsOwnCopy(reply, Long.MAX_VALUE)
                                || reply.copies().stream()
                                        .anyMatch(held -> held.copy().condition() == CopySummary.Condition.RUNNING)))
                .toList();
        if (!roster.group().hasMajority(sound::contains)) {
            throw new IOException(
                    "nothing was changed, since this needs most of the members %s, each with its own, undamaged folder, and has only %s%s"
                            .formatted(
                                    roster.group().names(),
                                    sound.stream().map(Peer::name).toList(),
                                    LAST_RESORT));
        }
    }
}
