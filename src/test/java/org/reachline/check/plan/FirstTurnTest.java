package org.reachline.check.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.platform.store.Store;
import org.reachline.testing.Models;

class FirstTurnTest {
    private static final String LAMP = """
            module Lamp { place ok = 1, broken  anytime transition fail : ok[0, END] -> broken  transition mend : broken[DELAY, inf] -> ok }
            configuration Main { instance lamp : Lamp }
            """;

    @Test
    void aSmallNetWithoutAHistoryIsExpectedToBeSearchedOnlyIfAnAnytimeWindowClosesBesideLongTimers() {
        assertThat(forecastOf("5", "100003").map(Forecast::composed)).contains(false);
        assertThat(forecastOf("inf", "100003")).isEmpty();
        assertThat(forecastOf("5", "7")).isEmpty();
    }

    private static Optional<Forecast> forecastOf(String end, String delay) {
        String model = LAMP.replace("END", end).replace("DELAY", delay);
        return new Planner(Store.NONE, new MemoryPool(0))
                .race(CanonicalTask.of(Task.of(Models.parse(model))).bytes(), CheckOptions.DEFAULT)
                .map(race -> race.terms().forecast());
    }
}
