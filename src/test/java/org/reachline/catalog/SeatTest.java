package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.reachline.testing.MemoryNetwork.peer;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.guard.Guard;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;

class SeatTest {
    private static final Group THREE = new Group(List.of(peer("a"), peer("b"), peer("c")));
    private static final Roster LIST = Roster.first(THREE).knownBy(Set.of("certificate"));
    private static final GroupId GROUP = new GroupId(5, 7);
    private static final long NOW = 1_000_000;

    private final Seat seat = new Seat(TestGroup.listing(THREE.members()));

    @Test
    void aLaterPledgeVoidsAnEarlierOne() {
        seat.pledge(new CatalogRequest.Close(GROUP.random(), LIST));
        Guard first = seat.guard().orElseThrow();
        seat.pledge(new CatalogRequest.Close(9, LIST));
        assertThat(first.isClosed()).isTrue();
        assertThatThrownBy(() -> seat.accept(start())).hasMessageContaining("no longer pledged");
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
    void onlyOtherMembersFromOutsideItsGroupCloseAMember() {
        Guard guard = run();
        Roster changed = LIST.changedTo(THREE.without("c"), GROUP, NOW);
        seat.learn(changed);
        seat.learn(changed.recoveredOn(changed.group(), 1, NOW + 1));
        seat.learn(LIST.recoveredOn(THREE, 1, NOW - 1));
        assertThat(guard.isClosed()).isFalse();

        seat.learn(LIST.recoveredOn(THREE, 1, NOW + 2));
        assertThat(guard.isClosed()).isTrue();
        assertThatThrownBy(() -> seat.pledge(new CatalogRequest.Close(9, changed)))
                .hasMessageContaining("newer list");
    }

    @Test
    void aListThatMayBeAnotherClustersClosesNoGroupHoweverNewItIs() {
        Guard guard = run();
        Roster unmarked = Roster.first(THREE).recoveredOn(THREE.without("c"), 1, NOW);
        seat.learn(unmarked);
        seat.learn(unmarked.knownBy(Set.of("another certificate")));
        assertThat(guard.isClosed()).isFalse();
        assertThat(seat.roster()).contains(LIST);
    }

    @Test
    void aListIsNewerThanTheOneThatItsIssuerKnewWhateverTheClockSays() {
        Roster first = LIST.recoveredOn(THREE, 1, NOW);
        assertThat(first.recoveredOn(THREE, 1, 0).isNewerThan(first)).isTrue();
    }

    private Guard run() {
        seat.pledge(new CatalogRequest.Close(GROUP.random(), LIST));
        seat.accept(start());
        return seat.takeOrder().orElseThrow().guard();
    }

    private static CatalogRequest.Start start() {
        CopySummary source = new CopySummary(
                GroupId.NONE, CopySummary.Condition.READ, true, Position.NONE, Position.NONE, 0, 0, 0, Set.of());
        return new CatalogRequest.Start(GROUP, LIST, 1, peer("a"), source, false);
    }
}
