package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.testing.MemoryNetwork.peer;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Listing;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;

class SeatTest {
    private static final Group THREE = new Group(List.of(peer("a"), peer("b"), peer("c")));
    private static final Roster LIST = Roster.first(THREE).knownBy(Set.of("certificate"));
    private static final GroupId GROUP = new GroupId(5, 7);
    private static final Position COMMITTED = new Position(3, 40);

    private final Seat seat = new Seat(TestGroup.listing(THREE.members()));

    @Test
    void aLaterPledgeVoidsAnEarlierOne() {
        seat.pledge(new CatalogRequest.Close(GROUP.random(), LIST));
        Guard first = seat.guard().orElseThrow();
        seat.pledge(new CatalogRequest.Close(9, LIST));
        assertThat(first.isClosed()).isTrue();
        assertThatThrownBy(() -> seat.accept(start())).hasMessageContaining("no longer pledged");
    }

    /** No seed has that list in its label, so it must not outrank the one that has closed the member. */
    @Test
    void aStartThatComesTooLateLeavesNoListBehind() {
        Roster own = CopyFiles.recoveredByEarlierRelease(THREE.without("b"), Instant.now());
        seat.pledge(new CatalogRequest.Close(GROUP.random(), own));
        seat.learn(LIST);
        var late = new CatalogRequest.Start(
                GROUP,
                own.knownBy(Set.of("certificate")),
                1,
                peer("a"),
                start().source(),
                CatalogRequest.Start.Past.GAP);

        assertThatThrownBy(() -> seat.accept(late)).hasMessageContaining("no longer pledged");
        assertThat(seat.roster()).contains(LIST);
    }

    /** It may have voted in that group meanwhile, which a second seed would undo. */
    @Test
    void aMemberThatHasRejoinedTakesNoLateStartOfTheSameGroup() {
        seat.pledge(new CatalogRequest.Close(GROUP.random(), LIST));
        assertThat(seat.rejoin(seat.guard(), new Guard(GROUP.random()), LIST)).isTrue();
        assertThatThrownBy(() -> seat.accept(start())).hasMessageContaining("no longer pledged");
    }

    @Test
    void aSurveyFromBeforeAPledgeAdmitsNobody() {
        seat.learn(LIST);
        Optional<Guard> before = seat.guard();
        seat.pledge(new CatalogRequest.Close(9, LIST));
        assertThat(seat.rejoin(before, new Guard(GROUP.random()), LIST)).isFalse();
    }

    @Test
    void otherMembersCloseAMemberOnlyIfTheyAreNewerAndFromOutsideItsGroup() {
        Guard guard = run();
        Roster changed = LIST.changedTo(THREE.without("c"), GROUP, COMMITTED);
        seat.learn(changed);
        seat.learn(LIST.changedTo(THREE.without("b"), new GroupId(4, 9), new Position(9, 90)));
        assertThat(guard.isClosed()).isFalse();

        seat.learn(LIST.changedTo(THREE, new GroupId(6, 9), Position.NONE));

        assertThat(guard.isClosed()).isTrue();
        assertThatThrownBy(() -> seat.pledge(new CatalogRequest.Close(11, changed)))
                .hasMessageContaining("newer list");
    }

    @Test
    void aRecoveryClosesAMemberThoughItKeepsTheMembersAndMissedLaterChanges() {
        Guard guard = run();
        Roster changed = LIST.changedTo(THREE.without("c"), GROUP, COMMITTED);
        seat.learn(changed);

        seat.learn(LIST.recoveredOn(changed.group(), 1, List.of()));

        assertThat(guard.isClosed()).isTrue();
    }

    @Test
    void onlyTheConnectionFileMovesANodeToARival() {
        Roster own = LIST.recoveredOn(THREE, 1, List.of());
        Roster rival = LIST.recoveredOn(THREE, 1, List.of()).recoveredOn(THREE, 2, List.of());
        Seat told = new Seat(
                new Listing("certificate", THREE.members(), rival.lineage().id()));

        for (Seat each : List.of(seat, told)) {
            List.of(own, rival, own).forEach(each::learn);
        }

        assertThat(seat.roster()).contains(own);
        assertThat(told.roster()).contains(rival);
    }

    @Test
    void aListThatMayBeAnotherClustersClosesNoGroupHoweverNewItIs() {
        Guard guard = run();
        Roster unmarked = Roster.first(THREE).recoveredOn(THREE.without("c"), 1, List.of());
        seat.learn(unmarked);
        seat.learn(unmarked.knownBy(Set.of("another certificate")));
        assertThat(guard.isClosed()).isFalse();
        assertThat(seat.roster()).contains(LIST);
    }

    @Test
    void aListIsNewerThanTheOneThatItsIssuerKnewThoughThatHasADateOfAnEarlierRelease() {
        Roster dated = CopyFiles.recoveredByEarlierRelease(THREE, Instant.now().plus(Duration.ofDays(1)));

        assertThat(dated.changedTo(THREE.without("c"), GROUP, COMMITTED).isNewerThan(dated))
                .isTrue();
    }

    private Guard run() {
        seat.pledge(new CatalogRequest.Close(GROUP.random(), LIST));
        seat.accept(start());
        return seat.takeOrder().orElseThrow().guard();
    }

    private static CatalogRequest.Start start() {
        CopySummary source = new CopySummary(
                GroupId.NONE,
                CopySummary.Condition.READ,
                true,
                false,
                Position.NONE,
                Position.NONE,
                0,
                0,
                0,
                Set.of(),
                null);
        return new CatalogRequest.Start(GROUP, LIST, 1, peer("a"), source, CatalogRequest.Start.Past.WHOLE);
    }
}
