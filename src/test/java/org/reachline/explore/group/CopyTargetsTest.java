package org.reachline.explore.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.explore.message.Plan;
import org.reachline.explore.message.SearchParty;
import org.reachline.platform.transport.Peer;

class CopyTargetsTest {
    private final List<Peer> nodes = IntStream.range(10, 70)
            .mapToObj(number -> new Peer("m" + number, "", 0, "machine" + number))
            .toList();

    @Test
    void aRackOfNeighboursHoldsNoFileTwiceAndNodesKeepEachOthersCopies() {
        List<SearchParty> group = new ArrayList<>();
        nodes.forEach(node -> group.add(new SearchParty(group.size(), node)));
        Collections.shuffle(group, new Random(0));
        Plan plan = new Plan(new byte[0], nodes.getFirst(), List.of());

        for (Peer node : nodes) {
            Peer keeper = CopyTargets.of(node, group, plan).getFirst();

            assertThat(Math.abs(nodes.indexOf(keeper) - nodes.indexOf(node))).isEqualTo(30);
        }
    }
}
