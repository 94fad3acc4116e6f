package org.reachline.cli.checking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpenModelsTest {
    private final OpenModels open = new OpenModels(32, 1 << 30);
    private final List<OpenModels.Seat> seats = new ArrayList<>();

    @Test
    void aModelThatIsTriedAgainWaitsOnlyForThoseAtWorkAndKeepsAllOthersOut() {
        IntStream.range(0, 3).forEach(_ -> open.enter(seats::add));
        assertThat(seats).hasSize(2).allMatch(OpenModels.Seat::wasShared);
        List<OpenModels.Seat> again = new ArrayList<>();
        open.enterAlone(again::add);
        seats.get(0).leave();
        assertThat(again).isEmpty();

        CompletableFuture<Void> oldResult = new CompletableFuture<>();
        seats.get(1).restUntil(oldResult);
        assertThat(again).hasSize(1);
        oldResult.complete(null);
        again.get(0).weigh(0);
        open.enterAlone(again::add);
        again.get(0).leave();
        assertThat(again).hasSize(1);

        seats.get(1).leave();
        assertThat(again).hasSize(2).noneMatch(OpenModels.Seat::wasShared);
        assertThat(seats).hasSize(2);
        again.get(1).leave();
        assertThat(seats).hasSize(3);
    }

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

    @Test
    void aModelThatHasGivenWayComesBackAfterTheUntriedOnesOnceAnotherIsStaler() {
        List<OpenModels.Seat> again = new ArrayList<>();
        List<String> askedToLeave = new ArrayList<>();
        IntStream.range(0, 3).forEach(_ -> open.enter(seats::add));
        seats.get(0).weigh(1L << 40);
        seats.get(1).weigh(1L << 40);
        seats.get(0).offer(1, () -> askedToLeave.add("first"));
        seats.get(1).leave();
        assertThat(askedToLeave).containsExactly("first");

        open.enter(seats::add);
        seats.get(0).leaveForNow(again::add);
        assertThat(seats).hasSize(4);
        seats.get(2).weigh(1L << 40);
        seats.get(3).leave();
        seats.get(2).offer(1, () -> askedToLeave.add("third"));
        assertThat(askedToLeave).containsExactly("first");
        assertThat(again).isEmpty();

        seats.get(2).offer(2, () -> askedToLeave.add("third"));
        assertThat(askedToLeave).containsExactly("first", "third");
        seats.get(2).leaveForNow(_ -> {});
        assertThat(again).hasSize(1);
    }

    @Test
    void noModelGivesWayThatGainsAgainOrWouldMakeNoRoom() {
        List<String> askedToLeave = new ArrayList<>();
        IntStream.range(0, 2).forEach(_ -> open.enter(seats::add));
        seats.get(0).weigh(0);
        seats.get(1).weigh(1L << 40);
        seats.get(0).offer(1, () -> askedToLeave.add("light"));
        seats.get(1).offer(1, () -> askedToLeave.add("heavy"));
        seats.get(1).offer(0, () -> askedToLeave.add("heavy"));

        open.enter(seats::add);
        assertThat(askedToLeave).isEmpty();

        seats.get(1).offer(1, () -> askedToLeave.add("heavy"));
        assertThat(askedToLeave).containsExactly("heavy");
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
