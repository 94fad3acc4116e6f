package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.ShardMap;
import org.reachline.model.task.Task;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;

class RoundChoiceTest {
    private final RoundChoice choice =
            new RoundChoice(new ClockSetSpace(Task.of(Models.parse(Models.PALLET_LOOP))), 40, Crowding.NONE);

    @ParameterizedTest
    @CsvSource({
        "64, 1, 1e5, false, true",
        "40, 1, 1e5, false, false",
        "40, 64, 1e5, true, false",
        "64, 64, 1e5, false, false",
        "64, 1, 3e5, false, false",
        "64, 64, 3e5, true, true",
        "64, 64, 1e6, true, false"
    })
    void onlyAGrowingGroupOnManyMachinesLeavesItsRoundsAndOnlyWhileTheyAreShort(
            int machines, int formerOwners, double workEach, boolean wasFree, boolean free) {
        List<SearchParty> owners = IntStream.range(0, 64)
                .mapToObj(number -> new SearchParty(number, new Peer("n" + number, "", 0, "m" + number % machines)))
                .toList();
        assertThat(choice.functionFor(owners, formerOwners, workEach * owners.size(), function(wasFree)))
                .isEqualTo(function(free));
    }

    private static byte[] function(boolean free) {
        return free ? ShardMap.functionForFreeOwners() : new byte[0];
    }
}
