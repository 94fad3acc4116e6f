package org.reachline.check.comparison;

import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.language.text.Assumption;

/** One configuration with the {@code fair} and {@code rare} lines that count in it. Immutable. */
final class AssumedNet {
    final Map<String, Instance> instances;

    /** The index of each line's transition. The lines have no configuration, so that they can be compared. */
    final Map<Assumption, Integer> lines = new LinkedHashMap<>();

    AssumedNet(Configuration net, List<Assumption> candidates) {
        instances =
                Maps.uniqueIndex(Traverser.forTree(Instance::children).breadthFirst(net.instances()), Instance::path);
        Map<String, Integer> indexes = new HashMap<>();
        net.transitions().forEach(transition -> indexes.put(transition.name(), indexes.size()));
        for (Assumption line : candidates) {
            if (!line.isWaiver() && indexes.containsKey(line.path())) {
                lines.put(new Assumption(line.line(), null), indexes.get(line.path()));
            }
        }
    }
}
