package org.reachline.cluster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeModelsTest {
    private static final long ROOM_BYTES = 100;

    private final LargeModels models = new LargeModels(2 * ROOM_BYTES);
    private final List<String> begun = new ArrayList<>();

    @Test
    void aNightIsReadAsFarAsThereIsRoomAndGoesOnAsJobsEnd() {
        List<LargeModels.Seat> night = night(6, 40);
        assertThat(begun).containsExactly("0", "1", "2");

        night.getFirst().leave();
        assertThat(begun).containsExactly("0", "1", "2", "3");

        night.forEach(LargeModels.Seat::leave);
        assertThat(begun).containsExactly("0", "1", "2", "3", "4", "5");
    }

    @Test
    void lightModelsNeverWait() {
        night(50, 1);

        assertThat(begun).hasSize(50);
    }

    @Test
    void aModelBeyondTheRoomIsReadAlone() {
        night(2, 10 * ROOM_BYTES);

        assertThat(begun).containsExactly("0");
    }

    @Test
    void anotherOwnerDoesNotWaitForTheNight() {
        night(6, 40);
        submit("bob", "first of Bob", 40);
        submit("bob", "second of Bob", 40);

        assertThat(begun).containsExactly("0", "1", "2", "first of Bob");
    }

    @Test
    void norForModelsThatOutweighTheHeap() {
        night(1, 10 * ROOM_BYTES);
        submit("bob", "first of Bob", 1);

        assertThat(begun).contains("first of Bob");
    }

    @Test
    void slowReadingsCountBeforeTheyAreWeighed() {
        night(1, 40);
        for (String name : List.of("a", "b", "c")) {
            models.seatFor("ada", (_, _) -> {}).guard(Runnable::run).execute(() -> begun.add(name));
        }

        assertThat(begun).containsExactly("0", "a", "b");
    }

    @Test
    void aJobThatHasRoomTakesItsFurtherSteps() {
        night(6, 40).getFirst().guard(Runnable::run).execute(() -> begun.add("further"));

        assertThat(begun).endsWith("further");
    }

    private List<LargeModels.Seat> night(int revisions, long bytes) {
        return IntStream.range(0, revisions)
                .mapToObj(number -> submit("ada", String.valueOf(number), bytes))
                .toList();
    }

    private LargeModels.Seat submit(String owner, String name, long bytes) {
        LargeModels.Seat seat = models.seatFor(owner, (_, _) -> {});
        seat.guard(Runnable::run).execute(() -> {
            begun.add(name);
            seat.weigh(bytes);
        });
        return seat;
    }
}
