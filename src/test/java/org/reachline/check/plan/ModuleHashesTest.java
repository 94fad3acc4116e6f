package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.testing.KnownIssue;
import org.reachline.testing.Models;

class ModuleHashesTest {
    @Test
    @KnownIssue(because = "a task does not tell who negates a condition", failsWith = "the hashes after rewiring")
    void rewiringToAnInvertedConditionDoesNotChangeItsReader() {
        String line = """
                module Belt { input condition full  place idle = 1, busy  transition start : idle -> busy when full }
                module Flag { place up = 1  output condition high = up  output condition low = not up }
                configuration Run { instance b : Belt  instance f : Flag  connect f.%s -> b.full }""";

        assertThat(ModuleHashes.of(Task.of(Models.parse(line.formatted("low")))))
                .as("the hashes after rewiring")
                .isEqualTo(ModuleHashes.of(Task.of(Models.parse(line.formatted("high")))));
    }
}
