package org.reachline.walk;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.reachline.model.Configuration;
import org.reachline.model.Model;

/** A model with the indexes that walks need, which are built when a walk first enters a configuration. Thread-safe. */
public final class WalkNets {
    private final Model model;
    private final List<Supplier<WalkNet>> nets = new ArrayList<>();
    private final Map<String, Integer> habitsByName = new LinkedHashMap<>();

    /** By configuration and transition. */
    private final List<int[]> habits = new ArrayList<>();

    private final int mostPlaces;
    private final int mostTransitions;

    public WalkNets(Model model) {
        this.model = model;
        SharedTables shared = new SharedTables();
        List<List<Integer>> switches = model.switchesBySource();
        for (Configuration configuration : model.configurations()) {
            int index = nets.size();
            int[] own = configuration.transitions().stream()
                    .mapToInt(transition -> habitsByName.computeIfAbsent(transition.name(), _ -> habitsByName.size()))
                    .toArray();
            habits.add(own);
            nets.add(
                    Suppliers.memoize(() -> new WalkNet(model, index, own, Ints.toArray(switches.get(index)), shared)));
        }
        mostPlaces = model.configurations().stream()
                .mapToInt(configuration -> configuration.places().size())
                .max()
                .orElse(0);
        mostTransitions = habits.stream().mapToInt(own -> own.length).max().orElse(0);
    }

    public Model model() {
        return model;
    }

    WalkNet get(int configuration) {
        return nets.get(configuration).get();
    }

    int mostPlaces() {
        return mostPlaces;
    }

    int mostTransitions() {
        return mostTransitions;
    }

    /** Returns the indexes in {@link WalkHabits} of what a path fires after so many moves. */
    BitSet namesFired(WalkPath path, int skipped) {
        BitSet names = new BitSet();
        int configuration = model.initial();
        for (int move = 0; move < path.size(); move++) {
            if (path.switchOf(move) != WalkPath.NO_SWITCH) {
                configuration = model.switches().get(path.switchOf(move)).target();
            } else if (move >= skipped) {
                for (int transition : path.stepOf(move)) {
                    names.set(habitOf(configuration, transition));
                }
            }
        }
        return names;
    }

    /** Returns how many names of transitions there are. Transitions of one name share their habits in all configurations. */
    int habitCount() {
        return habitsByName.size();
    }

    /** Returns those names, in the order of their habits. */
    List<String> habitNames() {
        return List.copyOf(habitsByName.keySet());
    }

    int habitOf(int configuration, int transition) {
        return habits.get(configuration)[transition];
    }
}
