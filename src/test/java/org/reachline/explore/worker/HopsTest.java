package org.reachline.explore.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HopsTest {
    @ParameterizedTest
    @CsvSource({"2,6", "3,2", "6,6", "7,6", "16,6", "37,6", "64,64", "65,3"})
    void everyBatchArrivesWithinTheStagesOfOneRound(int owners, int radix) {
        for (int sender = 0; sender < owners; sender++) {
            for (int owner = 0; owner < owners; owner++) {
                int at = sender;
                for (int stage = 0; stage < new Hops(owners, 0, radix).stages() && at != owner; stage++) {
                    Hops hops = new Hops(owners, at, radix);
                    int next = hops.nextHop(owner);
                    if (Ints.contains(hops.targets(stage), next)) {
                        assertThat(new Hops(owners, next, radix).sources(stage)).contains(at);
                        at = next;
                    }
                }
                assertThat(at).isEqualTo(owner);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"6,1,5", "16,2,3", "64,3,3", "400,4,4"})
    void aLargeGroupHasFewLinksInEachStage(int owners, int stages, int links) {
        Hops hops = new Hops(owners, 1, 6);

        assertThat(hops.stages()).isEqualTo(stages);
        assertThat(hops.targets(0)).hasSize(links);
    }
}
