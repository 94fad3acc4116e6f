package org.reachline.explore.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.TaskSpaces;
import org.reachline.explore.Exploration;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Share;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

/** What the limit on states and the progress make of a few zones with very many states. */
final class ZoneLimitsTest {
    @TempDir
    Path folder;

    private record Ended(BigInteger states, long shownStates) {}

    @Test
    void theDefaultLimitOnStatesDoesNotEndTheSearch() {
        assertThat(explore(2_000_000_000).states()).isGreaterThan(BigInteger.valueOf(CheckOptions.DEFAULT.maxStates()));
    }

    @Test
    @KnownIssue(because = "the progress counts zones, and calls them states", failsWith = "[the states that are shown]")
    void theProgressEndsWithTheCountOfStates() {
        Ended search = explore(2_000);

        assertThat(search.shownStates())
                .as("the states that are shown")
                .isEqualTo(search.states().longValueExact());
    }

    private Ended explore(int timer) {
        String text = """
                module Robot { place idle = 1, busy
                  transition go : idle[0, %d] -> busy  transition end : busy[1000, %<d] -> idle }
                configuration Line { instance a : Robot  instance b : Robot  instance c : Robot }
                """.formatted(timer);
        byte[] task = CanonicalTask.of(Task.of(Models.parse(text))).bytes();
        try (LocalExplorer explorer = new LocalExplorer(folder, new MemoryPool(1 << 27), new TaskSpaces())) {
            Exploration search = explorer.start(task, CheckOptions.DEFAULT, 1);
            Outcome outcome = search.outcome().join();
            return new Ended(
                    outcome.shares().stream().map(Share::states).reduce(BigInteger.ZERO, BigInteger::add),
                    search.progress().states());
        }
    }
}
