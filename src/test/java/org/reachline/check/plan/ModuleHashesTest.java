package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;

class ModuleHashesTest {
    @Test
    @ExpectedToFail(value = "a task does not tell who negates a condition", withExceptions = AssertionError.class)
    void rewiringToAnInvertedConditionDoesNotChangeItsReader() {
        String line = """
                module Belt { input condition full  place idle = 1, busy  transition start : idle -> busy when full }
                module Flag { place up = 1  output condition high = up  output condition low = not up }
                configuration Run { instance b : Belt  instance f : Flag  connect f.%s -> b.full }""";

        assertThat(ModuleHashes.of(Task.of(Models.parse(line.formatted("low")))))
                .isEqualTo(ModuleHashes.of(Task.of(Models.parse(line.formatted("high")))));
    }
}
