package org.reachline.states.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.platform.store.Store;

class WideNetTest {
    private static final int AISLES = 70;
    private static final int BINS = 70;

    @Test
    void aCraneAmongThousandsOfBinsIsCountedExactlyBesideACounter() {
        StringBuilder net = new StringBuilder("place home = 1, left = 2, done\ntransition count : left -> done\n");
        for (int aisle = 0; aisle < AISLES; aisle++) {
            net.append("place in@, out@  transition enter@ : home -> in@  transition leave@ : out@ -> home\n"
                    .replace("@", "" + aisle));
            for (int bin = 0; bin < BINS; bin++) {
                net.append("place bin@_#  transition pick@_# : in@ -> bin@_#  transition drop@_# : bin@_# -> out@\n"
                        .replace("@", "" + aisle)
                        .replace("#", "" + bin));
            }
        }
        Task task = Samples.task("module Store { " + net + " } configuration Plant { instance store : Store }");
        PackedGraphs graphs = new PackedGraphs(task, Store.NONE);

        var tally =
                GraphSearch.run(task, graphs, graphs.chooseEncoding()).tallies().getFirst();

        long positions = 1 + AISLES * (2 + BINS);
        assertThat(tally.states()).isEqualTo(3 * positions);
        assertThat(tally.edges()).isEqualTo(3L * AISLES * (2 + 2 * BINS) + 2 * positions);
    }
}
