package org.reachline.compose;

import com.google.common.collect.MapMaker;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.ordering.StrongParts;
import org.reachline.model.task.TimeScale;

/**
 * Divides a task's configurations into <em>clusters</em>, which are counted, stored and reused one by one. A switch is <em>thin</em>
 * if the instances that it keeps have few states between them, as at a change of product. A cluster is a strongly connected set of
 * configurations under the other switches. The division affects only the cost of a count.
 */
public final class ModeClusters {
    private static final double MOST_THIN_STATES = 20_000;

    /** Every trial of an order asks about the same model. The keys are compared by identity. */
    private static final Map<Model, List<List<Integer>>> KNOWN =
            new MapMaker().weakKeys().makeMap();

    private ModeClusters() {}

    /** Returns each cluster's configurations, ascending. They are the same for the model in its {@link TimeScale}. */
    public static List<List<Integer>> of(Model model) {
        return model.configurations().size() == 1
                ? List.of(List.of(0))
                : KNOWN.computeIfAbsent(model, ModeClusters::divide);
    }

    private static List<List<Integer>> divide(Model model) {
        long unit = TimeScale.of(model).unit();
        MutableGraph<Integer> thick =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        IntStream.range(0, model.configurations().size()).forEach(thick::addNode);
        // A mode may stop an instance that another runs, so a kept place counts with its longest wait in any mode.
        PlaceLineages lineages = new PlaceLineages(model);
        Map<Integer, Long> waits = new HashMap<>();
        for (int index = 0; index < model.configurations().size(); index++) {
            for (Transition transition : model.configurations().get(index).transitions()) {
                for (Transition.Take take : transition.takes()) {
                    long wait = (take.hasDeadline() ? take.latest() : take.earliest()) / unit;
                    waits.merge(lineages.of(index, take.place()), wait, Math::max);
                }
            }
        }
        for (Switch change : model.switches()) {
            if (change.target() != Switch.OUTSIDE) {
                Configuration source = model.configurations().get(change.source());
                Map<Integer, Long> kept = change.kept().stream()
                        .collect(Collectors.toMap(
                                Switch.KeptPlace::source,
                                place -> waits.getOrDefault(lineages.of(change.source(), place.source()), 0L)));
                if (keptStates(source, source.instances(), kept) > MOST_THIN_STATES) {
                    thick.putEdge(change.source(), change.target());
                }
            }
        }
        return StrongParts.of(thick).stream()
                .map(cluster -> cluster.stream().sorted().toList())
                .toList();
    }

    /** Returns a rough number of the joint states of some instances. {@code waits} has the longest wait of each place that counts. */
    private static double keptStates(Configuration net, List<Instance> instances, Map<Integer, Long> waits) {
        double states = 1;
        for (Instance instance : instances) {
            double tokens = 0;
            double ofOneToken = 0;
            for (int place : instance.places()) {
                if (waits.containsKey(place)) {
                    tokens += net.places().get(place).tokens();
                    ofOneToken += 1.0 + waits.get(place);
                }
            }
            states *= Math.max(1, Math.max(1, tokens) * ofOneToken) * keptStates(net, instance.children(), waits);
        }
        return states;
    }
}
