package org.reachline.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Generations;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Origin;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Transport;

/**
 * The operator's changes to the catalog's members. Calls block, and throw an IOException that says what is in the way.
 * After a failure, the same call carries on where the last one stopped.
 */
public final class CatalogAdmin {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RESTART_TIMEOUT = Duration.ofDays(1);
    private static final Duration PAUSE = Duration.ofMillis(200);

    private static final int LOOKS_BEFORE_RECOVERY = 4;

    private interface LeaderStep<T> {
        Optional<T> take(MemberStanding leader) throws ExecutionException, InterruptedException;
    }

    private final Transport transport;
    private final List<Peer> known;
    private final RecoveryNote lastRecovery;

    public CatalogAdmin(Transport transport, List<Peer> known) {
        this(transport, known, RecoveryNote.NONE);
    }

    /** The present members are found through the known ones. */
    public CatalogAdmin(Transport transport, List<Peer> known, RecoveryNote lastRecovery) {
        this.lastRecovery = lastRecovery;
        this.transport = transport;
        this.known = List.copyOf(known);
    }

    /** Makes a running node a member, and returns the members. */
    public List<Peer> add(Peer node) throws IOException, InterruptedException {
        return regroup(node, group -> group.with(node));
    }

    /** Makes a running node a member in place of another, dead or alive, and returns the members. */
    public List<Peer> replace(String formerName, Peer successor) throws IOException, InterruptedException {
        var _ = beginToReplace(formerName, successor);
        requireSuccession(formerName, successor);
        List<Peer> members = regroup(successor, group -> group.without(formerName));
        requireSuccession(formerName, successor);
        return members;
    }

    /** Takes the first step of {@link #replace}, and returns the members with the successor among them. */
    public List<Peer> beginToReplace(String formerName, Peer successor) throws IOException, InterruptedException {
        checkArgument(!formerName.equals(successor.name()), "a member cannot replace itself; restart it instead");
        Group before = awaitLeader(knownAnd(List.of(successor)), _ -> true).group();
        checkArgument(
                before.member(formerName).isPresent() || before.contains(successor),
                "%s is not one of the catalog's members %s",
                formerName,
                before.names());
        Census.take(transport, List.of(successor)).requireAnswers(List.of(successor));
        requireSuccession(formerName, successor);
        return add(successor);
    }

    /** Returns the members as the leader has them. */
    public List<Peer> members() throws IOException, InterruptedException {
        return awaitLeader(known, _ -> true).group().members();
    }

    /**
     * Starts the catalog anew from the most complete copy that survives, on those of its members that answer and can
     * write, and on the given further nodes. Refuses while a majority of the members counts, unless that is the outcome of a recovery that the known
     * members do not show yet. Former members that return set their copies
     * aside.
     *
     * @param mayStartEmpty allows an empty catalog if no node that answers has a copy
     */
    public Recovery recover(List<Peer> additions, boolean mayStartEmpty) throws IOException, InterruptedException {
        Census census = settledCensus(knownAnd(additions));
        DiskCheck disks = DiskCheck.NONE;
        // A check may take long enough for another recovery to begin to serve, so a census comes last.
        for (int checked = -1; census.leader().isEmpty() && census.replies().size() > checked; ) {
            checked = census.replies().size();
            disks = DiskCheck.take(transport, census, additions);
            census = Census.take(transport, knownAnd(additions)).orFuller(census);
        }
        return recover(census, disks, additions, mayStartEmpty);
    }

    private Recovery recover(Census census, DiskCheck disks, List<Peer> additions, boolean mayStartEmpty)
            throws IOException, InterruptedException {
        if (census.leader().isEmpty()) {
            census.requireOneCatalog();
        }
        census.requireAnswers(additions);
        census.requireKnownHolder();
        if (!census.needsRecovery(disks)) {
            Group group = census.leader().or(census::mostComplete).orElseThrow().group();
            if (isUnrecordedRecovery(group, additions)) {
                List<Peer> absent =
                        known.stream().filter(node -> !group.contains(node)).toList();
                return new Recovery(Optional.empty(), Optional.empty(), absent, List.of(), group.members(), true);
            }
            throw new IOException(
                    "a majority of the catalog's members is alive, so it needs no recovery; replace its dead members instead");
        }
        disks.requireRepliesIn(census);
        Predicate<Peer> canWrite = disks::canWrite;
        for (Peer node : additions) {
            if (!canWrite.test(node)) {
                throw new IOException(
                        node.name() + " cannot write to its disk, or has no room for the catalog; name another node");
            }
        }
        Optional<MemberStanding> best = census.mostComplete(canWrite);
        // A copy that was only formed names the members, but may stand where a whole one was lost.
        Optional<Peer> source = best.filter(copy -> !copy.wasOnlyFormed()).map(MemberStanding::member);
        if (source.isEmpty() && !mayStartEmpty) {
            throw census.failure(
                    "no node that answers has a copy of the catalog",
                    ". Start its members; or, if their disks are gone for good, give --start-empty, which loses all jobs and results");
        }
        List<Peer> former = best.map(
                        standing -> standing.group().with(standing.member()).members())
                .orElse(known);
        List<Peer> answering = former.stream().filter(census::answers).toList();
        List<Peer> unwritable = answering.stream().filter(canWrite.negate()).toList();
        List<Peer> members = new ArrayList<>(answering.stream().filter(canWrite).toList());
        additions.stream()
                .filter(node -> members.stream().map(Peer::name).noneMatch(node.name()::equals))
                .forEachOrdered(members::add);
        if (members.isEmpty()) {
            throw census.failure(
                    "none of the catalog's members answers"
                            + (unwritable.isEmpty() ? "" : " and can write to its disk"),
                    "; name running nodes to take their place");
        }
        // The note, or else the clock, orders this generation after one of which no trace is left here.
        long clock =
                best.map(copy -> copy.roster().origin()).orElse(Origin.NONE).termClock();
        List<Long> past = Stream.concat(census.ranksAndTerms(), Stream.of(clock, Generations.rank(lastRecovery.read())))
                .toList();
        Group successors = new Group(Generations.after(past, Instant.now()), members);
        lastRecovery.write(successors.generation());
        List<Peer> absent = knownAnd(former).stream()
                .filter(node -> !successors.meets(List.of(node)))
                .toList();
        Peer founder = best.map(MemberStanding::member).filter(canWrite).orElse(disks.roomiest(members));
        long changedAtMillis = restart(
                founder,
                new CatalogRequest.Restart(
                        successors,
                        absent,
                        census.certificates(),
                        census.replies().values().stream()
                                .map(CatalogRequest.Look.Reply::standing)
                                .filter(Objects::nonNull)
                                .filter(MemberStanding::holdsLog)
                                .toList(),
                        census.toldBy(founder).orElse(null),
                        best.filter(copy -> !canWrite.test(copy.member())).orElse(null)));
        awaitLeader(members, leader -> leader.group().generation() == successors.generation());
        return new Recovery(
                source,
                Optional.of(changedAtMillis).filter(millis -> millis > 0).map(Instant::ofEpochMilli),
                former.stream().filter(member -> !census.holdsCopy(member)).toList(),
                unwritable,
                successors.members(),
                false);
    }

    /** Gives a majority that has only just started the time to count again by itself. */
    private Census settledCensus(List<Peer> nodes) throws InterruptedException {
        Census census = fullestCensus(nodes);
        Stopwatch time = Stopwatch.createStarted();
        while (census.majorityAnswers()
                && !census.majorityCounts()
                && time.elapsed().compareTo(ADMISSION_TIMEOUT) < 0) {
            Thread.sleep(PAUSE);
            census = Census.take(transport, nodes).orFuller(census);
        }
        return census;
    }

    /** A busy member may miss one look, and its copy would be given up for good. */
    private Census fullestCensus(List<Peer> nodes) throws InterruptedException {
        Census census = Census.take(transport, nodes);
        for (int look = 1; look < LOOKS_BEFORE_RECOVERY && census.leader().isEmpty(); look++) {
            Thread.sleep(PAUSE);
            census = Census.take(transport, nodes).orFuller(census);
        }
        return census;
    }

    /** A large catalog may take any time to be copied and checked, so this waits for as long as the node and its disk answer. */
    private long restart(Peer node, CatalogRequest.Restart request) throws IOException, InterruptedException {
        Future<Long> reply = request.send(transport, node, RESTART_TIMEOUT);
        while (true) {
            try {
                return reply.get(CHANGE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            } catch (ExecutionException e) {
                String cause = Throwables.getRootCause(e).getMessage();
                if (new CatalogRequest.Ping()
                        .sendToAll(transport, List.of(node), Census.TIMEOUT)
                        .isEmpty()) {
                    throw new IOException(
                            ("the catalog was not recovered: %s. Its members may wait for %s, which was to start it anew. "
                                            + "Start that node again, and repeat this command with the same words. "
                                            + "If you go on without it, move its DATA/catalog away before it ever starts again")
                                    .formatted(cause, node.name()),
                            e);
                }
                throw new IOException("the catalog was not recovered: " + cause, e);
            } catch (TimeoutException e) {
                if (new CatalogRequest.Probe()
                                .sendToAll(transport, List.of(node), STEP_TIMEOUT)
                                .isEmpty()
                        && !reply.isDone()) {
                    throw new IOException(
                            "the catalog was not recovered: " + node.name() + " or its disk does not answer", e);
                }
            }
        }
    }

    private void requireSuccession(String formerName, Peer successor) throws IOException, InterruptedException {
        CatalogRequest.Succession request = new CatalogRequest.Succession(formerName, successor.name());
        checkArgument(
                withLeader(successor, leader -> Optional.of(ask(leader, request))),
                "%s is a member already; name a node that is not",
                successor.name());
    }

    /** Changes one member, and returns once the leader shows the change. */
    private List<Peer> regroup(Peer newcomer, UnaryOperator<Group> step) throws IOException, InterruptedException {
        Census.take(transport, List.of(newcomer)).requireAnswers(List.of(newcomer));
        return withLeader(newcomer, leader -> {
            Group wanted = step.apply(leader.group());
            if (wanted.equals(leader.group())) {
                return Optional.of(wanted.members());
            }
            var _ = ask(leader, new CatalogRequest.Regroup(wanted));
            return Optional.empty();
        });
    }

    /** Repeats a step, with whichever member leads, until it has a result. */
    private <T> T withLeader(Peer newcomer, LeaderStep<T> step) throws IOException, InterruptedException {
        Stopwatch time = Stopwatch.createStarted();
        String obstacle = "it took too long";
        do {
            try {
                time.stop();
                MemberStanding leader = awaitIdleLeader(knownAnd(List.of(newcomer)));
                time.start();
                Optional<T> result = step.take(leader);
                if (result.isPresent()) {
                    return result.get();
                }
            } catch (ExecutionException e) {
                obstacle = String.valueOf(Throwables.getRootCause(e).getMessage());
                Thread.sleep(PAUSE);
            }
        } while (time.elapsed().compareTo(CHANGE_TIMEOUT) < 0);
        throw new IOException("the change of the catalog's members is not complete: " + obstacle);
    }

    private <R> R ask(MemberStanding leader, CatalogRequest<R> request)
            throws ExecutionException, InterruptedException {
        return request.send(transport, leader.member(), STEP_TIMEOUT).get();
    }

    /** Tells whether a recovery has made this group, with these further nodes, and the known members are from before. */
    private boolean isUnrecordedRecovery(Group group, List<Peer> additions) {
        return group.generation() > Group.FIRST_GENERATION
                && additions.stream().allMatch(group::contains)
                && !group.names().equals(known.stream().map(Peer::name).sorted().toList());
    }

    /** A change that is under way may take any time, since the leader gives it up once its copy stands still. */
    private MemberStanding awaitIdleLeader(List<Peer> nodes) throws IOException, InterruptedException {
        MemberStanding leader = awaitLeader(nodes, _ -> true);
        while (leader.joining() != null) {
            Thread.sleep(PAUSE);
            leader = awaitLeader(nodes, _ -> true);
        }
        return leader;
    }

    private MemberStanding awaitLeader(List<Peer> nodes, Predicate<MemberStanding> wanted)
            throws IOException, InterruptedException {
        Stopwatch time = Stopwatch.createStarted();
        Census census;
        do {
            census = Census.take(transport, nodes);
            Optional<MemberStanding> leader = census.leader().filter(wanted);
            if (leader.isPresent()) {
                return leader.get();
            }
            Thread.sleep(PAUSE);
        } while (time.elapsed().compareTo(LEADER_TIMEOUT) < 0);
        throw census.failure(
                "the catalog has no leader", "; start its members, or recover it if too many are gone for good");
    }

    private List<Peer> knownAnd(List<Peer> nodes) {
        return Stream.concat(known.stream(), nodes.stream()).distinct().toList();
    }
}
