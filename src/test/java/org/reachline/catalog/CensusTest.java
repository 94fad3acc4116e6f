package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.testing.MemoryNetwork.peer;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.reachline.platform.transport.Topic;
import org.reachline.platform.transport.Transport;
import org.reachline.testing.MemoryNetwork;

/** The nodes here only answer looks, from a script. */
class CensusTest {
    private static final List<Peer> MEMBERS = List.of(peer("a"), peer("b"), peer("c"), peer("d"), peer("e"));
    private static final Listing LISTING = TestGroup.listing(MEMBERS);
    private static final Roster OWN = TestGroup.roster(new Group(Group.FIRST_GENERATION, MEMBERS));

    @TempDir
    Path root;

    @AutoClose
    final MemoryNetwork network = new MemoryNetwork();

    @Test
    void aLookWithALeaderStandsAsItIs() {
        answer("a", waiting("a", OWN, 5), leading("a"));
        answer("b", waiting("b", OWN, 5), null);
        Census earlier = look();
        Census later = look();

        Census census = later.orFuller(earlier);

        assertThat(census.leader()).contains(leading("a"));
        assertThat(census.answers(peer("b"))).isFalse();
    }

    @Test
    void aRecoveryYieldsToALeaderThatOnlyALaterLookWithFewerAnswersShows() {
        answer("a", waiting("a", OWN, 5), leading("a"));
        answer("b", waiting("b", OWN, 5), null);

        assertThatThrownBy(() -> new CatalogAdmin(network.join("operator"), MEMBERS).recover(List.of(), false))
                .hasMessageContaining("needs no recovery");
    }

    @Test
    void theBestCopyCountsEvenIfALaterLookMissesItAndHearsMoreOthers() {
        answer("a", waiting("a", OWN, 9), null);
        answer("b", null, waiting("b", OWN, 5));
        answer("c", null, waiting("c", OWN, 5));
        Census earlier = look();

        assertThat(look().orFuller(earlier).mostComplete()).contains(waiting("a", OWN, 9));
    }

    @Test
    void copiesThatNoSingleLookShowsTogetherAreInDoubt() {
        answer("a", waiting("a", under("earlier certificate", MEMBERS), 9), null);
        answer("b", null, waiting("b", under("another certificate", MEMBERS), 5));
        Census earlier = look();

        assertThatThrownBy(look().orFuller(earlier)::requireOneCatalog)
                .hasMessageContainingAll("a has generation 1 up to entry 9", "b has generation 1 up to entry 5");
    }

    @Test
    void withNewCredentialsACopyFromOtherAddressesIsStillForeign() throws IOException {
        MemberStanding whole = waiting("a", under("earlier certificate", MEMBERS), 5);
        answer("a", whole);
        answer("b", waiting("b", under("another certificate", List.of(new Peer("b", "elsewhere", 1, "b"))), 9));

        Census census = look();

        census.requireOneCatalog();
        assertThat(census.mostComplete()).contains(whole);
    }

    @Test
    void aCopyThatWasFormedAgainDoesNotSpeakForAnOldDiskAgainstAWholeCopy() throws IOException {
        MemberStanding whole = waiting("a", under("earlier certificate", MEMBERS), 9);
        answer("a", whole);
        answer("b", waiting("b", Roster.presume(OWN.group(), OWN.since(), LISTING), 5));
        answer("c", waiting("c", OWN, 1));

        Census census = look();

        census.requireOneCatalog();
        assertThat(census.mostComplete()).contains(whole);
    }

    /** With another cluster's roster it would count for nothing, and the recovered catalog would wait for it. */
    @Test
    void aNodeThatARecoveryHasSupersededJoinsNoCallerOfAnEarlierGeneration() throws IOException {
        Group recovered = new Group(1000, List.of(peer("a"), peer("b")));
        MemberStanding source = standing("a", TestGroup.roster(recovered), recovered.start(), false);
        MemberStanding foreign = waiting("c", under("another certificate", MEMBERS), 9);
        answer("a", source);
        answer("c", foreign);
        CatalogFolder folder = new CatalogFolder(root);
        folder.noteDeparture(Departure.supersededBy(recovered));
        LocalCopyManager custody = new LocalCopyManager(network.join("b"), folder, LISTING);

        custody.follow(foreign);
        assertThat(custody.hasCopy()).isFalse();

        custody.follow(source);
        assertThat(folder.generation()).isEqualTo(1000);
    }

    @Test
    void aMemberCountsWhateverMachineItWasStartedWith() {
        for (String name : List.of("a", "b", "c")) {
            Peer self = new Peer(name, peer(name).host(), peer(name).port(), "rack-" + name);
            Position last = new Position(1, 5);
            answer(name, new MemberStanding(self, OWN, OWN.group(), null, List.of(), 1, last, last, true, false));
        }

        assertThat(look().majorityCounts()).isTrue();
    }

    @Test
    void membersDoNotCountIfTheirStoredAddressesAreSilent() {
        assertThat(lookAtMovedMembers(false, false).majorityCounts()).isFalse();
    }

    @Test
    void membersCountIfTheirStoredAddressesStillReachThem() {
        assertThat(lookAtMovedMembers(true, false).majorityCounts()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "any leader of several members counts", withExceptions = AssertionError.class)
    void aMovedLeaderOfAMovedMajorityDoesNotBlockARecovery() {
        assertThat(lookAtMovedMembers(false, true).needsRecovery(DiskCheck.NONE))
                .isTrue();
    }

    /** Three of the five run at other addresses than their copies have stored. */
    private Census lookAtMovedMembers(boolean storedAddressesWork, boolean oneLeads) {
        List<Peer> moved = MEMBERS.stream()
                .limit(3)
                .map(old -> new Peer(old.name(), "elsewhere", old.port(), old.machine()))
                .toList();
        Position last = new Position(1, 5);
        for (Peer self : moved) {
            boolean leads = oneLeads && self.equals(moved.getFirst());
            answer(
                    self.name(),
                    new MemberStanding(self, OWN, OWN.group(), null, List.of(), 1, last, last, true, leads));
        }
        Transport link = network.join("operator");
        return Census.take(
                Reflection.newProxy(
                        Transport.class,
                        (_, method, arguments) ->
                                !storedAddressesWork && method.getName().equals("call") && !moved.contains(arguments[0])
                                        ? CompletableFuture.failedFuture(new IOException("Connection refused"))
                                        : method.invoke(link, arguments)),
                moved);
    }

    private Census look() {
        return Census.take(network.join("operator"), MEMBERS);
    }

    /** Gives one answer to each look, and the last to all further ones. Null is a failure. */
    private void answer(String node, @Nullable MemberStanding... answers) {
        AtomicInteger looks = new AtomicInteger();
        network.join(node).serve(Topic.CATALOG, _ -> {
            MemberStanding standing = answers[Math.min(looks.getAndIncrement(), answers.length - 1)];
            return standing == null
                    ? CompletableFuture.failedFuture(new IOException("busy"))
                    : CompletableFuture.completedFuture(Cbor.write(CatalogRequest.Look.Reply.of(standing, false)));
        });
    }

    private static Roster under(String certificate, List<Peer> members) {
        return Roster.first(new Group(Group.FIRST_GENERATION, members), new Listing(certificate, members));
    }

    private static MemberStanding waiting(String node, Roster roster, long lastIndex) {
        return standing(node, roster, new Position(1, lastIndex), false);
    }

    private static MemberStanding leading(String node) {
        return standing(node, OWN, new Position(2, 6), true);
    }

    private static MemberStanding standing(String node, Roster roster, Position last, boolean leads) {
        List<Peer> strangers = roster.strangers(LISTING);
        return new MemberStanding(
                peer(node), roster, roster.group(), null, strangers, last.term(), last, last, leads, leads);
    }
}
