package org.reachline.warning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Transition;
import org.reachline.task.Share;

/** Warns of cycles along which time cannot pass, in configurations that have timers to freeze. */
final class ZeroTimeCycles {
    private ZeroTimeCycles() {}

    static List<Warning> find(Model model, List<Share> shares, List<Integer> entered, CycleSample sample) {
        Map<List<Transition>, List<String>> cycles = new LinkedHashMap<>();
        for (int index : entered) {
            Configuration configuration = model.configurations().get(index);
            if (Arrays.stream(configuration.clockStops()).allMatch(stop -> stop == 0)) {
                continue;
            }
            InstantTransitions instant = new InstantTransitions(
                    configuration, model.rules(), shares.get(index).neverFired());
            instant.unconditionalCycle()
                    .or(() -> instant.mayCycle() ? sample.cycleIn(index) : Optional.empty())
                    .map(cycle -> cycle.stream()
                            .sorted()
                            .map(configuration.transitions()::get)
                            .toList())
                    .ifPresent(cycle -> cycles.computeIfAbsent(cycle, _ -> new ArrayList<>())
                            .add(configuration.name()));
        }
        return cycles.entrySet().stream()
                .map(entry -> warning(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static Warning warning(List<Transition> cycle, List<String> configurations) {
        Transition first =
                cycle.stream().filter(Transition::spontaneous).findFirst().orElseThrow();
        return new Warning(
                Warning.Kind.ZERO_TIME_CYCLE,
                first.location(),
                "the cycle of %s takes no time, and freezes every timer in %s while it runs"
                        .formatted(
                                Phrases.list(
                                        cycle.stream().map(Transition::name).toList(), "and"),
                                Phrases.list(configurations, "and")),
                configurations.stream().map(Warning.Subject::of).toList());
    }
}
