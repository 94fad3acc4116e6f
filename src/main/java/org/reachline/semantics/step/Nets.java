package org.reachline.semantics.step;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.task.Task;

/** A task with the indexes that stepping through it needs. Immutable. */
public final class Nets {
    /** Few models have more transitions than these enabled at once, since each doubles the concurrent steps. */
    private static final int LIKELY_AT_ONCE = 16;

    private final Task task;
    private final List<IndexedNet> nets;
    private final List<List<Integer>> switchesBySource = new ArrayList<>();
    private final List<List<Switch>> urgentBySource = new ArrayList<>();
    private final Map<Integer, Switcher> switchers = new HashMap<>();

    public Nets(Task task) {
        this.task = task;
        Model model = task.model();
        nets = model.configurations().stream()
                .map(configuration -> new IndexedNet(configuration, model.rules()))
                .toList();
        for (int configuration = 0; configuration < nets.size(); configuration++) {
            switchesBySource.add(new ArrayList<>());
            urgentBySource.add(new ArrayList<>());
        }
        for (int index = 0; index < model.switches().size(); index++) {
            Switch declaration = switchAt(index);
            switchesBySource.get(declaration.source()).add(index);
            if (declaration.urgent()) {
                urgentBySource.get(declaration.source()).add(declaration);
            }
            if (declaration.target() != Switch.OUTSIDE) {
                switchers.put(index, new Switcher(model, declaration, nets.get(declaration.source())));
            }
        }
    }

    public Task task() {
        return task;
    }

    /** Returns the number of configurations. */
    public int size() {
        return nets.size();
    }

    public IndexedNet get(int configuration) {
        return nets.get(configuration);
    }

    public State declared(int configuration) {
        return State.declared(task.model(), configuration);
    }

    public Switch switchAt(int index) {
        return task.model().switches().get(index);
    }

    /** Returns the indexes of the switches that leave a configuration. */
    public List<Integer> switchesFrom(int configuration) {
        return switchesBySource.get(configuration);
    }

    public boolean hasUrgentSwitch(int configuration) {
        return !urgentBySource.get(configuration).isEmpty();
    }

    /** Whether an urgent switch is open, so that no time passes. */
    public boolean isUrgent(int configuration, int[] marking) {
        return hasUrgentSwitch(configuration)
                && urgentBySource.get(configuration).stream()
                        .anyMatch(change -> change.guard().holds(marking));
    }

    /** Returns about the most edges that can leave a state of a configuration without clocks, at least 1. */
    public long roughEdgeLimit(int configuration) {
        IndexedNet net = get(configuration);
        int starters = net.spontaneous().length;
        long starts = net.concurrent() ? 1L << Math.min(starters, LIKELY_AT_ONCE) : starters;
        return 1 + starts + switchesFrom(configuration).size();
    }

    /** The switch must stay inside the task. */
    public Switcher switcher(int index) {
        return requireNonNull(switchers.get(index));
    }
}
