package org.reachline.states.symbolic.marking;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.model.task.Task;
import org.reachline.semantics.step.Nets;
import org.reachline.testing.Models;

class PlaceOrderTest {
    private static final String MODULES = """
            module Buffer {
              input event put, take
              output condition part = parts
              place parts
              transition enter : -> parts when parts < 2 on put
              transition leave : parts -> on take
            }
            module Feeder(time) {
              output event put = feed
              place fetching = 1
              transition feed : fetching[time, inf] -> fetching
            }
            module Station(time) {
              input condition part
              output event take = load
              output event put = unload
              place idle = 1, working
              transition load : idle -> working when part
              transition unload : working[time, inf] -> idle
            }
            """;

    @Test
    void aLineRunsFromItsEndToItsStartHoweverItIsDeclared() {
        List<String> instances = List.of(
                "instance feeder : Feeder(60)", "instance first : Station(70)", "instance second : Station(50)");

        assertThat(stopsInOrder(instances)).containsExactly(50L, 70L, 60L);
        assertThat(stopsInOrder(instances.reversed())).containsExactly(50L, 70L, 60L);
    }

    @Test
    void muchShorterTimersComeFirst() {
        assertThat(stopsInOrder(List.of(
                        "instance feeder : Feeder(5)",
                        "instance first : Station(70)",
                        "instance second : Station(50)")))
                .containsExactly(5L, 50L, 70L);
    }

    private static List<Long> stopsInOrder(List<String> instances) {
        Nets nets = new Nets(Task.of(Models.parse(MODULES + """
                configuration Line {
                  %s
                  instance a : Buffer
                  instance b : Buffer
                  connect feeder.put -> a.put
                  connect a.part -> first.part
                  connect first.take -> a.take
                  connect first.put -> b.put
                  connect b.part -> second.part
                  connect second.take -> b.take
                }""".formatted(String.join("\n", instances)))));
        return Arrays.stream(new PlaceOrder(nets).places(0))
                .mapToObj(nets.get(0)::stop)
                .filter(stop -> stop > 0)
                .toList();
    }
}
