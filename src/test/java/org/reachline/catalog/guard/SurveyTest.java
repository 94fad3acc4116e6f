package org.reachline.catalog.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.RunStanding;
import org.reachline.testing.MemoryNetwork;

class SurveyTest {
    private static final Group FIVE = new Group(
            Stream.of("a", "b", "c", "d", "e").map(MemoryNetwork::peer).toList());
    private static final GroupId GROUP = new GroupId(1, 1);

    @Test
    void aLeaderThatAMajorityOfOthersConfirmsWillDo() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40), follower("d", 3, 45))
                        .confirmedLeader())
                .contains(leader("b", 3, 50).getValue());
    }

    @Test
    void theAskerDoesNotCountItself() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40)).confirmedLeader())
                .isEmpty();
    }

    @Test
    void aDeposedLeaderWillNotDo() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40), follower("d", 4, 60))
                        .confirmedLeader())
                .isEmpty();
    }

    @Test
    void aMemberOfAnotherGroupConfirmsNothing() {
        assertThat(survey(leader("b", 3, 50), follower("c", 3, 40), standing("d", new GroupId(1, 2), 3, 45, false))
                        .confirmedLeader())
                .isEmpty();
    }

    @Test
    void aMajorityWithoutItsLeaderWillNotDo() {
        Survey survey = survey(follower("b", 3, 50), follower("c", 3, 40), follower("d", 3, 45));
        assertThat(survey.confirmedLeader()).isEmpty();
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
        Guard voter = new Guard(1);
        Tickets candidate = new Tickets();
        candidate.note("voter", voter.ticket());
        assertThat(candidate.forElection(7, "voter")).isEqualTo(voter.ticket());

        voter.noteSurvey("restarted", 1);
        candidate.note("voter", voter.ticket());
        assertThat(candidate.forElection(7, "voter")).isNotEqualTo(voter.ticket());

        voter.noteSurvey("restarted", 1);
        assertThat(candidate.forElection(8, "voter")).isEqualTo(voter.ticket());
    }

    @SafeVarargs
    @SuppressWarnings("varargs")
    private static Survey survey(Map.Entry<String, RunStanding>... others) {
        return new Survey(GROUP, Map.ofEntries(others));
    }

    private static Map.Entry<String, RunStanding> leader(String name, long term, long index) {
        return standing(name, GROUP, term, index, true);
    }

    private static Map.Entry<String, RunStanding> follower(String name, long term, long index) {
        return standing(name, GROUP, term, index, false);
    }

    private static Map.Entry<String, RunStanding> standing(
            String name, GroupId group, long term, long index, boolean leads) {
        return Map.entry(name, new RunStanding(group, FIVE, null, term, new Position(term, index), leads, true, 0));
    }
}
