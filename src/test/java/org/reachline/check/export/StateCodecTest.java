package org.reachline.check.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.State;
import org.reachline.testing.Models;

class StateCodecTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 62, 63, 64, 200})
    void statesOfAnyWidthComeBackUnchanged(int places) {
        String names = IntStream.range(0, places).mapToObj(place -> "p" + place).collect(Collectors.joining(", "));
        StateCodec codec = new StateCodec(
                Models.parse("module Wide { place " + names + " } configuration Only { instance wide : Wide }"));
        Random random = new Random(places);
        Codes codes = new Codes();
        for (int index = 0; index < 500; index++) {
            State state = new State(0, new int[places], new long[places]);
            for (int place = 0; place < places; place++) {
                state.marking()[place] = random.nextInt(4) == 0 ? 0 : random.nextInt() >>> random.nextInt(1, 32);
                state.clocks()[place] = state.marking()[place] == 0 ? 0 : random.nextLong() >>> random.nextInt(1, 64);
            }
            codec.pack(state, codes);
            assertThat(codec.unpack(codes, index)).isEqualTo(state);
        }
    }
}
