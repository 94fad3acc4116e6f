package org.reachline.proof.line;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;

/** Chooses a model's stations: its top-level instances, but for one that is most of a mode, whose children take its place. Use once. */
final class StationFinder {
    /** A composite instance with more than this share of some mode's places is no station. */
    private static final double LARGEST_SHARE = 0.7;

    final List<Station> stations = new ArrayList<>();

    private final Set<String> opened = new HashSet<>();
    private final Map<List<?>, Station> known = new HashMap<>();

    /** A station's places and transitions in one configuration. */
    record Members(Station station, List<Integer> places, List<Integer> transitions) {}

    StationFinder(Model model) {
        model.configurations().forEach(net -> open(net.instances(), net));
    }

    private void open(List<Instance> instances, Configuration net) {
        for (Instance instance : instances) {
            List<Integer> places = new ArrayList<>();
            collect(instance, places, new ArrayList<>());
            if (!instance.children().isEmpty()
                    && places.size() > LARGEST_SHARE * net.places().size()) {
                opened.add(instance.path());
                open(instance.children(), net);
            }
        }
    }

    /** Returns the stations of a configuration, and adds those that are new. */
    List<Members> membersOf(Configuration net) {
        List<Members> found = new ArrayList<>();
        addAll(net.instances(), net, found);
        return found;
    }

    private void addAll(List<Instance> instances, Configuration net, List<Members> found) {
        for (Instance instance : instances) {
            if (opened.contains(instance.path()) && !instance.children().isEmpty()) {
                addAll(instance.children(), net, found);
                continue;
            }
            List<Integer> places = new ArrayList<>();
            List<Integer> transitions = new ArrayList<>();
            boolean composite = collect(instance, places, transitions) > 1;
            List<?> identity = List.of(
                    instance.path(),
                    composite,
                    places.stream().map(place -> net.places().get(place).name()).toList(),
                    transitions.stream()
                            .map(index -> net.transitions().get(index).name())
                            .toList());
            Station station = known.computeIfAbsent(identity, _ -> {
                int first = stations.isEmpty() ? 0 : stations.getLast().endPlace();
                stations.add(new Station(stations.size(), instance.path(), first, first + places.size(), composite));
                return stations.getLast();
            });
            found.add(new Members(station, places, transitions));
        }
    }

    /** Returns how many basic instances with places it has met. */
    private static int collect(Instance instance, List<Integer> places, List<Integer> transitions) {
        places.addAll(instance.places());
        transitions.addAll(instance.transitions());
        int count = instance.places().isEmpty() ? 0 : 1;
        for (Instance child : instance.children()) {
            count += collect(child, places, transitions);
        }
        return count;
    }
}
