package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.TaskSpaces;
import org.reachline.check.report.Wording;
import org.reachline.explore.Exploration;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Progress;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.Models;

/** What the limit on states and the progress make of a few zones with very many states. */
final class ZoneLimitsTest {
    @TempDir
    Path folder;

    private record Ended(BigInteger states, Progress shown) {}

    @Test
    void theDefaultLimitOnStatesDoesNotEndTheSearch() {
        assertThat(explore(2_000_000_000, CheckOptions.DEFAULT).states())
                .isGreaterThan(BigInteger.valueOf(CheckOptions.DEFAULT.maxStates()));
    }

    @Test
    void aLowerLimitBindsTheStatesAndNotOnlyTheZones() {
        long states = explore(2_000, CheckOptions.DEFAULT).states().longValueExact();

        assertThat(explore(2_000, CheckOptions.DEFAULT.withMaxStates(states)).states())
                .isEqualTo(states);
        assertThatThrownBy(() -> explore(2_000, CheckOptions.DEFAULT.withMaxStates(states - 1)))
                .hasMessageContaining("more than the limit that --max-states sets");
    }

    @Test
    void theProgressCallsZonesZones() {
        Progress shown = explore(2_000, CheckOptions.DEFAULT).shown();

        assertThat(Wording.stored(shown)).matches("[0-9]+ zones");
        assertThat(Wording.stored(shown.plus(Progress.ofStates(7, 0)))).matches("7 states and [0-9]+ zones");
    }

    private Ended explore(int timer, CheckOptions options) {
        String text = """
                module Robot { place idle = 1, busy
                  transition go : idle[0, %d] -> busy  transition end : busy[1000, %<d] -> idle }
                configuration Line { instance a : Robot  instance b : Robot  instance c : Robot }
                """.formatted(timer);
        byte[] task = CanonicalTask.of(Task.of(Models.parse(text))).bytes();
        try (LocalExplorer explorer = new LocalExplorer(folder, new MemoryPool(1 << 27), new TaskSpaces())) {
            Exploration search = explorer.start(task, options, 1);
            Outcome outcome = search.outcome().join();
            return new Ended(
                    outcome.shares().stream().map(Share::states).reduce(BigInteger.ZERO, BigInteger::add),
                    search.progress());
        }
    }
}
