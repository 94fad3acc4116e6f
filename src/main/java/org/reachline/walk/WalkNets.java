package org.reachline.walk;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.reachline.model.Configuration;
import org.reachline.model.Model;

/** A model with the indexes that walks need, which are built when a walk first enters a configuration. Thread-safe. */
public final class WalkNets {
    private final Model model;
    private final List<Supplier<WalkNet>> nets = new ArrayList<>();
    private final int habitCount;

    public WalkNets(Model model) {
        this.model = model;
        Map<String, Integer> habitsByName = new HashMap<>();
        List<List<Integer>> switches = model.switchesBySource();
        for (Configuration configuration : model.configurations()) {
            int index = nets.size();
            int[] habits = configuration.transitions().stream()
                    .mapToInt(transition -> habitsByName.computeIfAbsent(transition.name(), _ -> habitsByName.size()))
                    .toArray();
            nets.add(Suppliers.memoize(() -> new WalkNet(model, index, habits, Ints.toArray(switches.get(index)))));
        }
        habitCount = habitsByName.size();
    }

    public Model model() {
        return model;
    }

    WalkNet get(int configuration) {
        return nets.get(configuration).get();
    }

    /** Returns how many names of transitions there are. Transitions of one name share their habits in all configurations. */
    int habitCount() {
        return habitCount;
    }
}
