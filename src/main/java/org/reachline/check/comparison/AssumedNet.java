package org.reachline.check.comparison;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Take;
import org.reachline.model.language.text.Assumption;

/** One configuration with the {@code fair} and {@code rare} lines that count in it. Immutable. */
final class AssumedNet {
    final Configuration net;
    final Map<String, Instance> instances;

    /** The index of each line's transition. The lines have no configuration, so that they can be compared. */
    final Map<Assumption, Integer> lines = new LinkedHashMap<>();

    /** Whether the lines only choose among steps, so that any path can be extended to one that they leave. */
    final boolean onlyChoose;

    AssumedNet(Configuration net, List<Assumption> candidates) {
        this.net = net;
        instances =
                Maps.uniqueIndex(Traverser.forTree(Instance::children).breadthFirst(net.instances()), Instance::path);
        Map<String, Integer> indexes = new HashMap<>();
        net.transitions().forEach(transition -> indexes.put(transition.name(), indexes.size()));
        for (Assumption line : candidates) {
            if (!line.isWaiver() && indexes.containsKey(line.path())) {
                lines.put(new Assumption(line.line(), null), indexes.get(line.path()));
            }
        }
        onlyChoose = lines.keySet().stream().noneMatch(Assumption::isRare)
                || (lines.keySet().stream().allMatch(this::isAboutAChoice)
                        && Set.copyOf(lines.values()).size() == lines.size());
    }

    /** Whether nothing can make a rare transition fire, or keep a fair one from firing when it can. */
    private boolean isAboutAChoice(Assumption line) {
        Transition transition = net.transitions().get(requireNonNull(lines.get(line)));
        return line.isRare() ? transition.anytime() : transition.spontaneous();
    }

    /**
     * Returns the net without the moments at which its fair choices fall due. Such a line says that the step is taken at last,
     * whenever that is.
     */
    Configuration withoutFairDeadlines() {
        List<Transition> transitions = new ArrayList<>(net.transitions());
        lines.forEach((line, index) -> {
            if (onlyChoose && !line.isRare()) {
                transitions.set(index, withoutDeadline(transitions.get(index)));
            }
        });
        return new Configuration(
                net.name(), net.places(), transitions, net.invariants(), net.instances(), net.location());
    }

    private static Transition withoutDeadline(Transition step) {
        List<Take> takes = step.takes().stream()
                .map(take -> new Take(take.place(), take.weight(), take.earliest(), Take.INFINITY))
                .toList();
        return new Transition(
                step.name(),
                takes,
                step.puts(),
                step.guard(),
                step.triggers(),
                step.needsAllTriggers(),
                step.anytime(),
                step.location());
    }
}
