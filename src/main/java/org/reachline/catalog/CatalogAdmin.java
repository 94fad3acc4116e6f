package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.reachline.catalog.leftover.Leftover;
import org.reachline.catalog.leftover.LeftoverExchange;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.concurrent.AwakeClock;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * The operator's changes to the catalog's members. Calls block, and throw an IOException that says what is in the way.
 * After a failure, the same call carries on where the last one stopped.
 */
public final class CatalogAdmin {
    private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    private interface LeaderStep<T> {
        Optional<T> take(Census census, MemberStanding leader) throws IOException, InterruptedException;
    }

    private final Transport transport;
    private final List<Peer> known;
    private final Listing file;
    private final OperatorCalls calls;
    private final Duration longestBreak;
    private final List<String> gone = new ArrayList<>();

    /** The present members are found through those in the connection file. */
    public CatalogAdmin(Transport transport, Listing file) {
        this(transport, file, Resumption.LONGEST_BREAK);
    }

    /** Members that keep no notes cannot resume, so a recovery need not wait out any break of theirs. */
    CatalogAdmin(Transport transport, Listing file, Duration longestBreak) {
        this.longestBreak = longestBreak;
        this.file = file;
        calls = new OperatorCalls(transport, file.catalogId(), List.of());
        this.transport = transport;
        known = file.members();
    }

    /** Takes the operator's word that these nodes are lost, whatever hangs up at their addresses as a node of another release would. */
    public CatalogAdmin givingUp(List<String> names) {
        gone.addAll(names);
        return this;
    }

    /** Makes a running node a named member, and returns all that are named. It takes the place of one of its name at another address. */
    public List<Peer> add(Peer node) throws IOException, InterruptedException {
        Census census = calls.awaitLeader(knownAnd(node));
        Optional<Peer> namesake = membersIn(census).member(node.name());
        if (namesake.isEmpty()) {
            requireRoom(node, census);
        }
        if (namesake.isPresent()
                && census.has(
                        node, itself -> !census.has(namesake.get(), itself::isOfSameNodeAs) && itself.run() == null)) {
            regroup(
                    node,
                    false,
                    (members, _) -> members.contains(namesake.get()) ? members.without(node.name()) : members);
        }
        Group named;
        do {
            regroup(node, false, (members, _) -> members.with(node));
            // As a stand-in it may have been released just now.
            named = decide(node.name(), true, node);
        } while (named.member(node.name()).isEmpty());
        return named.members();
    }

    /** Makes a running node a named member in place of another, dead or alive, and returns all that are named. */
    public List<Peer> replace(String formerName, Peer successor) throws IOException, InterruptedException {
        var _ = beginToReplace(formerName, successor);
        requireSuccession(formerName, successor);
        Group named;
        do {
            regroup(
                    successor,
                    false,
                    (members, present) ->
                            present.member(formerName).isPresent() ? members.without(formerName) : members);
            // As a displaced member it may have got its place back just now.
            named = decide(formerName, false, successor);
        } while (named.member(formerName).isPresent());
        requireSuccession(formerName, successor);
        return named.members();
    }

    /** Takes the first step of {@link #replace}, and returns the named members with the successor among them. */
    public List<Peer> beginToReplace(String formerName, Peer successor) throws IOException, InterruptedException {
        checkArgument(
                !formerName.equals(successor.name()),
                "a member cannot replace itself; restart it instead, or use 'catalog add' if it has a new address");
        Census census = calls.awaitLeader(knownAnd(successor));
        Group before = withLeader(successor, (latest, _) -> Optional.of(calls.named(latest)));
        boolean wasMember = census.leader().map(MemberStanding::roster).stream()
                .flatMap(roster -> roster.seen().stream())
                .anyMatch(node -> node.name().equals(formerName));
        checkArgument(
                before.member(formerName).isPresent()
                        || (wasMember && before.member(successor.name()).isPresent()),
                "%s is not one of the catalog's members %s%s",
                formerName,
                before.names(),
                membersIn(census).member(formerName).isPresent() ? ", and only stands in for one of them" : "");
        calls.requireAnswers(calls.census(List.of(successor)), List.of(successor));
        requireSuccession(formerName, successor);
        if (membersIn(census).member(successor.name()).isEmpty()
                && membersIn(census)
                        .member(formerName)
                        .filter(former -> census.of(former).isEmpty())
                        .isPresent()) {
            requireRoom(successor, census);
            // In the order of a MemberPlan, so that the members which run never depend on the successor.
            regroup(
                    successor,
                    true,
                    (members, _) -> members.members().size() % 2 == 1
                                    && members.member(successor.name()).isEmpty()
                            ? members.without(formerName)
                            : members);
        }
        return add(successor);
    }

    /**
     * Starts the same catalog again although a minority of its members is silent, on the operator's word that no image of a disk was put back, and
     * that no recovery has run without the members that answer. Returns those that are silent, or none if the catalog had no need of this.
     */
    public List<Peer> restart() throws IOException, InterruptedException {
        return new RestartCommand(transport, file, gone).run();
    }

    /** Tells whether a member has found that only a recovery can start the catalog from the members' disks. */
    public boolean awaitsRecovery() {
        return calls.census(known).standings().anyMatch(MemberStanding::awaitsRecovery);
    }

    /** Returns the members as the leader has them. */
    public List<Peer> members() throws IOException, InterruptedException {
        return membersIn(calls.awaitLeader(known)).members();
    }

    /**
     * Starts a catalog with a new id on the members that answer and can write, and on some further nodes. Returns once they serve, and
     * have imported every copy that answers. Refuses beside a leader that a majority follows, unless that is the outcome of
     * a recovery which the known members do not show yet.
     *
     * @param mayStartEmpty allows an empty catalog if no node that answers has a copy
     */
    public Recovery recover(List<Peer> additions, boolean mayStartEmpty) throws IOException, InterruptedException {
        return new RecoveryCommand(transport, file, gone, additions, longestBreak).run(mayStartEmpty);
    }

    /**
     * Has a node's unused copy merged although nothing shows that it is this catalog's, and waits for that.
     *
     * @return why the copy is still there, if it is damaged
     */
    public Optional<String> accept(Peer holder, String folder) throws IOException, InterruptedException {
        LeftoverExchange.accept(
                transport,
                holder,
                leftoverOf(holder, folder)
                        .orElseThrow(
                                () -> new IllegalArgumentException("%s has no unmerged copy in %s; 'status' lists them"
                                        .formatted(holder.name(), folder))));
        while (true) {
            Optional<Leftover> left = leftoverOf(holder, folder);
            if (left.isEmpty() || left.get().state() == Leftover.State.KEPT) {
                return left.map(Leftover::cause);
            }
            if (left.get().state() != Leftover.State.WAITING) {
                throw new IOException(
                        "the copy is not merged yet: " + left.get().cause());
            }
            var _ = calls.awaitLeader(known);
            Thread.sleep(OperatorCalls.PAUSE);
        }
    }

    /** A node that does not answer or cannot write is left to the change itself, which tries again. */
    private void requireRoom(Peer node, Census census) throws IOException {
        long needed = Catalog.RESERVED_DISK_BYTES
                + new CatalogRequest.Read(null)
                                .sendToAll(
                                        transport,
                                        List.of(census.leader().orElseThrow().node()),
                                        STEP_TIMEOUT)
                                .values()
                                .stream()
                                .flatMap(reply -> reply.copies().stream())
                                .mapToLong(held -> held.copy().bytes())
                                .max()
                                .orElse(0);
        long free = new CatalogRequest.Probe()
                .sendToAll(transport, List.of(node), Census.TIMEOUT)
                .getOrDefault(node, 0L);
        if (free > 0 && free < needed) {
            throw new IOException(
                    "%s has only %d MiB of free disk, and a member needs over %d; free some, or name another node"
                            .formatted(node.name(), free >> 20, needed >> 20));
        }
    }

    private Optional<Leftover> leftoverOf(Peer holder, String folder) throws IOException {
        return LeftoverExchange.heldBy(transport, holder).stream()
                .filter(leftover -> leftover.state() != Leftover.State.MERGED)
                .filter(leftover -> Path.of(leftover.folder()).equals(Path.of(folder)))
                .findAny();
    }

    private Group decide(String name, boolean isNamed, Peer newcomer) throws IOException, InterruptedException {
        CatalogRequest.Decided request = new CatalogRequest.Decided(name, isNamed);
        return withLeader(newcomer, (_, leader) -> Optional.of(request.call(transport, leader.node(), STEP_TIMEOUT)));
    }

    private void requireSuccession(String formerName, Peer successor) throws IOException, InterruptedException {
        CatalogRequest.Succession request = new CatalogRequest.Succession(formerName, successor.name());
        checkArgument(
                withLeader(successor, (_, leader) -> Optional.of(request.call(transport, leader.node(), STEP_TIMEOUT))),
                "%s is a member already; name a node that is not",
                successor.name());
    }

    /**
     * Changes one member, and returns once a majority has stored the new list, which the next founding goes by.
     *
     * @param step gets the members and the named ones, and returns the members that are wanted
     */
    private void regroup(Peer newcomer, boolean keepsNames, BinaryOperator<Group> step)
            throws IOException, InterruptedException {
        calls.requireAnswers(calls.census(List.of(newcomer)), List.of(newcomer));
        var _ = withLeader(newcomer, (census, leader) -> {
            Group wanted = step.apply(membersIn(census), calls.named(census));
            if (!wanted.equals(membersIn(census))) {
                var _ = new CatalogRequest.Regroup(wanted, keepsNames).call(transport, leader.node(), STEP_TIMEOUT);
            } else if (wanted.hasMajority(member -> census.has(member, standing -> standing.hasStored(wanted)))) {
                return Optional.of(wanted.members());
            }
            return Optional.empty();
        });
    }

    /** Repeats a step, with whichever member leads, until it has a result. */
    private <T> T withLeader(Peer newcomer, LeaderStep<T> step) throws IOException, InterruptedException {
        Stopwatch time = AwakeClock.startWatch();
        String obstacle = "it took too long";
        do {
            time.stop();
            Census census = awaitIdleLeader(knownAnd(newcomer));
            time.start();
            try {
                Optional<T> result = step.take(census, census.leader().orElseThrow());
                if (result.isPresent()) {
                    return result.get();
                }
            } catch (IOException e) {
                obstacle = String.valueOf(e.getMessage());
            }
            Thread.sleep(OperatorCalls.PAUSE);
        } while (time.elapsed().compareTo(CHANGE_TIMEOUT) < 0);
        throw new IOException("the change of the catalog's members is not complete: " + obstacle);
    }

    /** A change that is under way may take any time, since the leader gives it up once its copy stands still. */
    private Census awaitIdleLeader(List<Peer> nodes) throws IOException, InterruptedException {
        Census census = calls.awaitLeader(nodes);
        while (leaderIn(census).joining() != null) {
            Thread.sleep(OperatorCalls.PAUSE);
            census = calls.awaitLeader(nodes);
        }
        return census;
    }

    private List<Peer> knownAnd(Peer node) {
        return Stream.concat(known.stream(), Stream.of(node)).toList();
    }

    private static Group membersIn(Census census) {
        return leaderIn(census).members();
    }

    private static RunStanding leaderIn(Census census) {
        return census.leader().map(MemberStanding::run).orElseThrow();
    }
}
