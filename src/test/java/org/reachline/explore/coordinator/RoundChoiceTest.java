package org.reachline.explore.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.ShardMap;
import org.reachline.model.task.Task;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.Models;

class RoundChoiceTest {
    private final ClockSetSpace space = new ClockSetSpace(Task.of(Models.parse(Models.PALLET_LOOP)));
    private final RoundChoice choice = new RoundChoice(space, 40, Crowding.NONE, 0);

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
        List<SearchParty> owners = ownersOn(machines);
        assertThat(choice.functionFor(owners, formerOwners, workEach * owners.size(), function(wasFree)))
                .isEqualTo(function(free));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldSearchThatGrowsKeepsItsWay(boolean free) {
        assertThat(after(600).functionFor(ownersOn(64), 20, 1e6, function(free)))
                .isEqualTo(function(free));
    }

    @ParameterizedTest
    @CsvSource({
        "18, false, 9, 5, 64",
        "40, false, 20, 5, 80",
        "12, false, 12, 5, 12",
        "40, false, 7, 5, 40",
        "40, false, 40, 600, 40",
        "50, true, 64, 600, 100",
        "1, true, 64, 600, 1"
    })
    void onlyAYoungAndWideSearchAmongPlentyOfMachinesAsksForEnoughToRunFreely(
            int width, boolean free, int machines, int seconds, int useful) {
        assertThat(after(seconds).usefulOwners(width, free, machines)).isEqualTo(useful);
    }

    private RoundChoice after(int seconds) {
        return new RoundChoice(space, 48, Crowding.NONE, TimeUnit.SECONDS.toNanos(seconds));
    }

    private static List<SearchParty> ownersOn(int machines) {
        return IntStream.range(0, 64)
                .mapToObj(number -> new SearchParty(number, new Peer("n" + number, "", 0, "m" + number % machines)))
                .toList();
    }

    private static byte[] function(boolean free) {
        return free ? ShardMap.functionForFreeOwners() : new byte[0];
    }
}
