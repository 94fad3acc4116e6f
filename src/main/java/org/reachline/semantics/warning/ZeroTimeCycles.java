package org.reachline.semantics.warning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.ReactionNames;
import org.reachline.model.Transition;
import org.reachline.model.task.Share;

/** Warns of cycles along which time cannot pass, in configurations that have timers to freeze. */
public final class ZeroTimeCycles {
    private ZeroTimeCycles() {}

    /** Whether only the states of an entered configuration can tell if it gets the warning. */
    public static boolean dependOnStates(Model model, int index, Share share) {
        Configuration configuration = model.configurations().get(index);
        InstantTransitions instant = new InstantTransitions(configuration, model.rules(), share.neverFired());
        return hasTimers(configuration)
                && instant.mayCycle()
                && instant.unconditionalCycle().isEmpty();
    }

    /** Whether the structure of a configuration leaves open that it gets the warning. */
    public static boolean mayOccur(Model model, int index, Share share) {
        Configuration configuration = model.configurations().get(index);
        return hasTimers(configuration)
                && new InstantTransitions(configuration, model.rules(), share.neverFired()).mayCycle();
    }

    private static boolean hasTimers(Configuration configuration) {
        return Arrays.stream(configuration.clockStops()).anyMatch(stop -> stop > 0);
    }

    static List<Warning> find(Model model, List<Share> shares, List<Integer> entered, CycleSample sample) {
        Map<List<Transition>, List<Configuration>> cycles = new LinkedHashMap<>();
        for (int index : entered) {
            Configuration configuration = model.configurations().get(index);
            if (!hasTimers(configuration)) {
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
                            .add(configuration));
        }
        return Stream.concat(
                        cycles.entrySet().stream().map(entry -> warning(entry.getKey(), entry.getValue())),
                        entered.stream()
                                .filter(sample::leavesDoubt)
                                .map(model.configurations()::get)
                                .map(ZeroTimeCycles::doubt))
                .toList();
    }

    /** Its subject is not that of a cycle, so that one which a revision adds is still new. */
    private static Warning doubt(Configuration net) {
        return new Warning(
                Warning.Kind.ZERO_TIME_CYCLE,
                net.location(),
                "a cycle that takes no time is not ruled out in %s, since only some states were searched for one; write 'deny zero_time_cycle' to have all searched"
                        .formatted(net.name()),
                List.of(Warning.Subject.doubtIn(net.name())));
    }

    private static Warning warning(List<Transition> cycle, List<Configuration> nets) {
        List<String> configurations = nets.stream().map(Configuration::name).toList();
        Location location = cycle.stream()
                .filter(Transition::spontaneous)
                .map(Transition::location)
                .findFirst()
                .orElse(nets.getFirst().location());
        return new Warning(
                Warning.Kind.ZERO_TIME_CYCLE,
                location,
                "%s takes no time, and freezes every timer in %s while it runs"
                        .formatted(
                                cycle.isEmpty()
                                        ? "a cycle that is too long or too far to trace"
                                        : "the cycle of "
                                                + Phrases.list(
                                                        ReactionNames.spelled(cycle.stream()
                                                                .map(Transition::name)
                                                                .toList()),
                                                        "and"),
                                Phrases.list(configurations, "and")),
                configurations.stream().map(Warning.Subject::of).toList());
    }
}
