package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.protocol.CatalogRequest;
import org.reachline.catalog.protocol.CopySummary;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Holding;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.transport.Peer;

/** A leader changes the members. A node that has missed this is recovered on, and then the others return. */
class OverruledRecoveryTest {
    private static final Peer RETURNING = new Peer("a", "a", 1, "");
    private static final Peer SURVIVOR = new Peer("b", "b", 1, "");
    private static final GroupId GROUP = new GroupId(5, 7);
    private static final Roster FIRST = Roster.first(new Group(List.of(RETURNING, SURVIVOR)));
    private static final Roster CHANGED = FIRST.changedTo(new Group(List.of(RETURNING)), GROUP, new Position(9, 90));
    private static final Roster RECOVERED = FIRST.recoveredOn(new Group(List.of(SURVIVOR)), GROUP.serial(), List.of());

    @Test
    void aFoundingThatPassesOverAnEarlierReleasesRecoveryOrALaterGroupLeavesAGap() {
        assertThat(leavesGapBeside(holding(new GroupId(21, 9), FIRST))).isTrue();
        assertThat(leavesGapBeside(holding(
                        new GroupId(4, 9), CopyFiles.recoveredByEarlierRelease(RECOVERED.group(), Instant.EPOCH))))
                .isTrue();
        assertThat(leavesGapBeside(holding(GROUP, FIRST))).isFalse();
    }

    @Test
    void theRecoverysMembersStay() {
        assertThat(RECOVERED.isNewerThan(CHANGED)).as("the recovery stands").isTrue();
    }

    private static boolean leavesGapBeside(Holding survivors) {
        Holding source = holding(GROUP, FIRST);
        return HistoryGaps.followsFrom(
                source.copy(),
                CHANGED,
                Map.of(
                        RETURNING, new CatalogRequest.Read.Reply(1, List.of(source), true, 0),
                        SURVIVOR, new CatalogRequest.Read.Reply(0, List.of(survivors), true, 0)));
    }

    private static Holding holding(GroupId group, Roster list) {
        Position last = new Position(1, 100);
        return new Holding(
                new CopySummary(group, CopySummary.Condition.READ, true, false, last, last, 1, 1, 1, Set.of(), null),
                list,
                true);
    }
}
