package org.reachline.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Roster;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.platform.transport.Peer;

/**
 * What some nodes have told of themselves.
 *
 * @param answers by the {@linkplain Group#addressOf address} that was called
 */
record Census(Map<Peer, MemberStanding> answers) {
    static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Leaves out the nodes that are neither in the catalog with an id, nor in one that replaces it. */
    Census ofCatalog(String id) {
        return new Census(Maps.filterValues(
                answers,
                node -> node.roster() == null || node.roster().lineage().covers(id)));
    }

    /** Returns the timeout of a call that waits for the members' syncs. */
    Duration timeoutForSyncs() {
        return TIMEOUT.plus(slack());
    }

    Duration slack() {
        return Duration.ofMillis(
                standings().mapToLong(MemberStanding::slackMillis).max().orElse(0));
    }

    Optional<MemberStanding> of(Peer node) {
        return Optional.ofNullable(answers.get(Group.addressOf(node)));
    }

    boolean has(Peer node, Predicate<MemberStanding> wanted) {
        return of(node).filter(wanted).isPresent();
    }

    List<Peer> silent(Collection<Peer> nodes) {
        return nodes.stream().filter(node -> of(node).isEmpty()).toList();
    }

    /** A member that has moved is taken at its new address. */
    Optional<Peer> whereItAnswers(Peer member) {
        return of(member)
                .map(_ -> member)
                .or(() -> standings()
                        .map(MemberStanding::node)
                        .filter(node -> node.name().equals(member.name()) && of(node).isPresent())
                        .findFirst());
    }

    Stream<MemberStanding> standings() {
        return answers.values().stream();
    }

    Stream<RunStanding> runs() {
        return standings().flatMap(standing -> Stream.ofNullable(standing.run()));
    }

    /** Returns the node that claims to lead, or the latest if several do. */
    Optional<MemberStanding> leader() {
        return standings()
                .filter(MemberStanding::leads)
                .max(Comparator.comparing(standing -> requireNonNull(standing.run()), RunStanding.BY_AGE));
    }

    /** Returns the runs whose groups have enough running members for an election. */
    Stream<RunStanding> electable() {
        return runs().filter(this::hasMajorityBeside);
    }

    /** Tells whether most of a run's members run in its group. */
    boolean hasMajorityBeside(RunStanding run) {
        return run.members().hasMajority(member -> has(member, standing -> standing.runsIn(run.group())));
    }

    /** Returns the nodes that the runs know as members, or are adding. */
    Stream<Peer> invited() {
        return runs().flatMap(run -> run.invited().members().stream());
    }

    /**
     * Returns the nodes that may hold a newer list: those that the connection file of a member or beside a copy names, and
     * that no list has had. Early releases forgot former members, so their lists wait for no empty member's file.
     *
     * <p> With new credentials, or a list without any, it is all of them, since the copy may be another cluster's on the same machines. Only if most
     * of the file's nodes are members of a list with credentials, those that it has seen leave are not awaited.
     */
    List<Peer> strangers(Roster roster) {
        return standings()
                .filter(node -> node.holdsCopy()
                        || (roster.group().contains(node.node())
                                && !roster.certificates().isEmpty()))
                .map(MemberStanding::listing)
                .flatMap(file ->
                        file.members().stream().filter(node -> !roster.hasSeen(node) || !isSureOf(file, roster)))
                .toList();
    }

    private static boolean isSureOf(Listing file, Roster roster) {
        return file.trustIn(roster) == Listing.Trust.PROVEN
                || (!roster.certificates().isEmpty()
                        && new Group(file.members()).hasMajority(roster.group()::contains));
    }
}
