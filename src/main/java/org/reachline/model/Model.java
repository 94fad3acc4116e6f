package org.reachline.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Configurations, the switches between them, and the index of the configuration that the line starts in.
 *
 * @param unit what one unit of its clocks stands for. It only serves to show times, so a model that is derived for a task may
 *     have none, like one whose text states none.
 */
public record Model(
        List<Configuration> configurations,
        List<Switch> switches,
        Rules rules,
        int initial,
        @Nullable ClockUnit unit) {
    public Model {
        configurations = List.copyOf(configurations);
        switches = List.copyOf(switches);
    }

    public Model(List<Configuration> configurations, List<Switch> switches, Rules rules, int initial) {
        this(configurations, switches, rules, initial, null);
    }

    /** Writes a time in the model's unit, such as {@code 350ms}. */
    public String time(long units) {
        return ClockUnit.format(units, unit);
    }

    /** Returns, for each configuration, the indexes of the switches from it. */
    public List<List<Integer>> switchesBySource() {
        List<List<Integer>> bySource = new ArrayList<>();
        configurations.forEach(_ -> bySource.add(new ArrayList<>()));
        for (int index = 0; index < switches.size(); index++) {
            bySource.get(switches.get(index).source()).add(index);
        }
        return bySource;
    }

    /** Whether some transition is {@code anytime}, or some switch is urgent. */
    public boolean hasAnytimeOrUrgent() {
        return switches.stream().anyMatch(Switch::urgent)
                || configurations.stream()
                        .flatMap(configuration -> configuration.transitions().stream())
                        .anyMatch(Transition::anytime);
    }

    /** Returns the model of some configurations, of which the first is the initial one. Switches to any other lead outside. */
    public Model restrictedTo(List<Integer> some) {
        Map<Integer, Integer> positions = new HashMap<>();
        some.forEach(configuration -> positions.put(configuration, positions.size()));
        List<Switch> own = new ArrayList<>();
        for (Switch change : switches) {
            Integer source = positions.get(change.source());
            Integer target = positions.get(change.target());
            if (source != null) {
                own.add(target == null ? change.leadingOutside(source, false) : change.between(source, target));
            }
        }
        return new Model(some.stream().map(configurations::get).toList(), own, rules, 0);
    }
}
