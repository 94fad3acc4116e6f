package org.reachline.catalog.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.MemberStanding;
import org.reachline.catalog.protocol.Origin;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.testing.MemoryNetwork;

class SurveyTest {
    private static final Group FIVE = new Group(
            1, Stream.of("a", "b", "c", "d", "e").map(MemoryNetwork::peer).toList());
    private static final MemberStanding OWN = standing("a", 1, 10, false, false);

    @Test
    void aLeaderThatAMajorityOfOthersConfirmsSetsTheFloor() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40), follower("d", 3, 45))
                        .floor())
                .contains(new Floor(3, new Position(3, 50)));
    }

    @Test
    void theAskerDoesNotCountItself() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40)).floor()).isEmpty();
    }

    @Test
    void aNodeThatAnswersTwiceConfirmsOnce() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40), follower("c", 3, 41))
                        .floor())
                .isEmpty();
    }

    @Test
    void aDeposedLeaderWillNotDo() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40), follower("d", 4, 60))
                        .floor())
                .isEmpty();
    }

    @Test
    void anotherRestartedMemberConfirmsNothing() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40), standing("d", 3, 45, false, false))
                        .floor())
                .isEmpty();
    }

    @Test
    void aMajorityWithoutItsLeaderWillNotDo() {
        Survey survey = survey(follower("b", 3, 50), follower("c", 3, 40), follower("d", 3, 45));
        assertThat(survey.floor()).isEmpty();
        assertThat(survey.silent()).containsExactly("e");
    }

    @Test
    void theAnswersOfAllSetTheFloorAtTheMostCompleteLog() {
        Survey survey = survey(
                standing("b", 3, 90, false, false), follower("c", 4, 60), follower("d", 2, 5), follower("e", 3, 7));
        assertThat(survey.floor()).contains(new Floor(4, new Position(4, 60)));
    }

    @Test
    void aFloorRefusesItsOwnTermAndShorterLogs() {
        Floor floor = new Floor(4, new Position(3, 60));
        assertThat(floor.allowsVote(5, new Position(3, 60))).isTrue();
        assertThat(floor.allowsVote(5, new Position(4, 20))).isTrue();
        assertThat(floor.allowsVote(5, new Position(3, 59))).isFalse();
        assertThat(floor.allowsVote(4, new Position(3, 60))).isFalse();
        assertThat(floor.allowsLeader(4)).isTrue();
        assertThat(floor.allowsLeader(3)).isFalse();
    }

    @Test
    void answeringARestartedMemberEndsElectionsThatHadBegun() {
        Guard voter = new Guard();
        Tickets candidate = new Tickets();
        candidate.note("voter", voter.ticket());
        assertThat(candidate.forElection(7, "voter")).isEqualTo(voter.ticket());

        voter.noteSurvey("restarted", 1);
        candidate.note("voter", voter.ticket());
        assertThat(candidate.forElection(7, "voter")).isNotEqualTo(voter.ticket());

        voter.noteSurvey("restarted", 1);
        assertThat(candidate.forElection(8, "voter")).isEqualTo(voter.ticket());
    }

    private static Survey survey(MemberStanding... others) {
        return new Survey(OWN, List.of(others), Set.of());
    }

    private static MemberStanding leader(String name, long term, long index) {
        return standing(name, term, index, true, true);
    }

    private static MemberStanding follower(String name, long term, long index) {
        return standing(name, term, index, true, false);
    }

    private static MemberStanding standing(String name, long term, long index, boolean admitted, boolean leads) {
        return new MemberStanding(
                MemoryNetwork.peer(name),
                new Roster(Set.of("certificate"), false, FIVE, FIVE.start(), Set.of(), Origin.NONE),
                FIVE,
                null,
                List.of(),
                term,
                new Position(term, index),
                Position.NONE,
                admitted,
                leads);
    }
}
