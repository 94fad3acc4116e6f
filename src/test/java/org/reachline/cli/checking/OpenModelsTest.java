package org.reachline.cli.checking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenModelsTest {
    private final OpenModels open = new OpenModels(32, 1 << 30);
    private final List<OpenModels.Seat> seats = new ArrayList<>();

    @Test
    void aLargeModelKeepsFurtherOnesOutUntilItHasLeft() {
        IntStream.range(0, 5).forEach(_ -> open.enter(seats::add));
        assertThat(seats).hasSize(2);

        seats.get(0).weigh(1L << 40);
        seats.get(1).weigh(0);
        assertThat(seats).hasSize(2);

        seats.get(0).leave();
        assertThat(seats).hasSize(4);
    }

    /** Its time limit has passed while it was read. */
    @Test
    void aModelThatIsReadAfterItHasLeftTakesNoRoom() {
        open.enter(seats::add);
        seats.get(0).leave();
        seats.get(0).weigh(1L << 40);

        IntStream.range(0, 5).forEach(_ -> open.enter(seats::add));

        assertThat(seats).hasSize(3);
    }
}
