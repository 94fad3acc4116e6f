package org.reachline.model.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeuristicsTest {
    private static final int[] CHAIN = {3, 7, 1, 5, 0, 8, 2, 6, 4};
    private static final List<int[]> LINKS = IntStream.range(1, CHAIN.length)
            .mapToObj(index -> new int[] {CHAIN[index - 1], CHAIN[index]})
            .toList();

    @Test
    void sloanWalksAChainFromOneEndAndThenTakesWhatIsNotConnected() {
        List<Integer> order = Ints.asList(Sloan.of(Hypergraph.of(CHAIN.length + 1, LINKS), 2, 1));

        assertThat(order.subList(0, CHAIN.length))
                .isIn(Ints.asList(CHAIN), Ints.asList(CHAIN).reversed());
        assertThat(order.getLast()).isEqualTo(CHAIN.length);
    }

    @Test
    void tovchigrechkoFollowsTheFlowOfTokens() {
        List<Tovchigrechko.Flow> flows = LINKS.stream()
                .map(link -> new Tovchigrechko.Flow(new int[] {link[0]}, new int[] {link[1]}))
                .toList();

        assertThat(Tovchigrechko.of(CHAIN.length, flows)).containsExactly(CHAIN);
    }

    /** All places share the one edge, so only the invariants tell that place n belongs beside place n + 4. */
    @Test
    void narrowCutsKeepsThePlacesOfEachInvariantTogether() {
        int[] start = IntStream.range(0, 8).toArray();
        List<SparseRow> effects = IntStream.range(0, 4)
                .mapToObj(place -> new SparseRow(new int[] {place, place + 4}, new long[] {-1, 2}))
                .toList();
        int[][] columns =
                IntStream.of(start).mapToObj(place -> new int[] {place}).toArray(int[][]::new);

        int[] positions =
                Orders.positions(NarrowCuts.improve(Hypergraph.of(8, List.of(start)), columns, effects, start));

        assertThat(IntStream.range(0, 4).map(place -> Math.abs(positions[place] - positions[place + 4])))
                .containsOnly(1);
    }
}
