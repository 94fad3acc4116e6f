package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.task.Task;
import org.reachline.testing.MemoryStore;
import org.reachline.testing.Models;

final class TaskHistoryTest {
    private static final String LINE = """
            module Station(lo, hi) {
              input condition room
              output condition free = idle
              place idle = 1, busy, done
              transition take : idle -> busy
              transition work : busy[lo, hi] -> done
              transition give : done -> idle when room
            }
            configuration Line {
              instance a : Station(10, 12)
              instance b : Station(15, 18)
              instance c : Station(13, 14)
              instance d : Station(16, 17)
              connect b.free -> a.room
              connect c.free -> b.room
              connect d.free -> c.room
            }
            initial Line
            """;
    private static final String SLOWER_LINE = LINE.replaceAll("\\(1(\\d), 1", "(2$1, 2");
    private static final Forecast USUAL = new Forecast(false, 3_000, 20);
    private static final Forecast HUGE = new Forecast(true, 300_000, 1);

    private final MemoryStore store = new MemoryStore();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Station(15, 18) | Station(17, 20)",
                "busy[lo, hi] | busy[lo, 19]",
                "transition take | place check transition in : busy[lo, hi] -> check transition take",
                "connect c.free -> b.room | connect d.free -> b.room",
                "connect c.free -> b.room | ''",
                "idle when room | idle",
                "work | labour"
            })
    void aLineIsFoundAfterAnEditWithOneRead(String before, String after) {
        record(LINE, USUAL);
        record(SLOWER_LINE, HUGE);
        store.reads.set(0);

        assertThat(forecast(LINE.replace(before, after.replace(" transition", "\ntransition"))))
                .contains(USUAL);
        assertThat(store.reads).hasValue(1);
    }

    @Test
    void aLineIsFoundAfterAModeGainsOneOfItsStations() {
        String hold = "configuration Hold { instance a : Station(10, 12) %s }";
        record(LINE + hold.formatted(""), USUAL);
        assertThat(forecast(LINE + hold.formatted("instance b : Station(15, 18)")))
                .contains(USUAL);
    }

    @Test
    void linesThatDifferOnlyInPaceAreToldApart() {
        record(LINE, USUAL);
        assertThat(forecast(SLOWER_LINE)).isEmpty();

        record(SLOWER_LINE, HUGE);
        assertThat(forecast(SLOWER_LINE.replace("(25, 28)", "(23, 26)"))).contains(HUGE);
    }

    @Test
    void aHugeRevisionCountsOnlyForThoseThatBuildOnIt() {
        String mistake = LINE.replace("connect d.free -> c.room", "").replace("(16, 17)", "(16, 19)");
        record(LINE, USUAL);
        record(mistake, HUGE);

        assertThat(forecast(LINE.replace("(10, 12)", "(11, 13)"))).contains(USUAL);
        assertThat(forecast(mistake)).contains(HUGE);
    }

    @Test
    void aBusyLineEvictsNoQuietOne() {
        record(SLOWER_LINE, HUGE);
        for (int revision = 0; revision < 100; revision++) {
            record(LINE.replace("(10, 12)", "(" + (1 + revision % 10) + ", " + (11 + revision / 10) + ")"), USUAL);
        }

        assertThat(forecast(SLOWER_LINE)).contains(HUGE);
    }

    private void record(String text, Forecast took) {
        try (TaskHistory history = new TaskHistory(store)) {
            history.record(profile(text), took);
        }
    }

    private Optional<Forecast> forecast(String text) {
        try (TaskHistory history = new TaskHistory(store)) {
            return history.forecast(profile(text));
        }
    }

    private static TaskProfile profile(String text) {
        return TaskProfile.of(Task.of(Models.parse(text)));
    }
}
