package org.reachline.proof.line;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;

/**
 * Chooses a model's stations: its top-level instances, but for one that is most of a mode, whose children take its place. If none of those is
 * composite, it takes their {@link ControlLoops}. {@link Stands} are stations too. Use once.
 */
final class StationFinder {
    /** A composite instance with more than this share of some mode's places is no station. */
    private static final double LARGEST_SHARE = 0.7;

    final List<Station> stations = new ArrayList<>();

    /** For each mode. */
    final List<List<Members>> members = new ArrayList<>();

    private final Set<String> opened = new HashSet<>();
    private final Set<String> stands;
    private final Map<List<?>, Station> known = new HashMap<>();

    /** A station's places and transitions in one configuration. */
    record Members(Station station, List<Integer> places, List<Integer> transitions) {}

    /** @param parts the basic instances with places */
    record Contents(List<Integer> places, List<Integer> transitions, List<Instance> parts) {
        static Contents of(Instance... instances) {
            return without(Set.of(), instances);
        }

        /** Leaves out the inner instances with some paths. */
        static Contents without(Set<String> paths, Instance... instances) {
            Contents all = new Contents(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
            List.of(instances).forEach(instance -> all.add(instance, paths));
            return all;
        }

        private void add(Instance instance, Set<String> leftOut) {
            places.addAll(instance.places());
            transitions.addAll(instance.transitions());
            if (!instance.places().isEmpty()) {
                parts.add(instance);
            }
            instance.children().stream()
                    .filter(child -> !leftOut.contains(child.path()))
                    .forEach(child -> add(child, leftOut));
        }

        boolean isComposite() {
            return parts.size() > 1;
        }
    }

    /** @param grouping whether to group the instances of a flat model */
    StationFinder(Model model, boolean grouping) {
        model.configurations().forEach(net -> open(net.instances(), net));
        List<List<Instance>> tops = model.configurations().stream()
                .map(net -> unopened(net.instances()).toList())
                .toList();
        stands = Stands.in(model, tops);
        boolean flat = tops.stream().flatMap(List::stream).map(Contents::of).noneMatch(Contents::isComposite);
        Function<Instance, Object> group = flat && grouping ? new ControlLoops(model, tops)::groupOf : Instance::path;
        for (Configuration net : model.configurations()) {
            members.add(tops.get(members.size()).stream()
                    .flatMap(top -> Stream.concat(
                            Stream.of(top), top.children().stream().filter(child -> stands.contains(child.path()))))
                    .collect(Collectors.groupingBy(group, LinkedHashMap::new, Collectors.toList()))
                    .values()
                    .stream()
                    .map(instances -> membersOf(instances, net))
                    .toList());
        }
    }

    private void open(List<Instance> instances, Configuration net) {
        for (Instance instance : instances) {
            if (!instance.children().isEmpty()
                    && Contents.of(instance).places.size()
                            > LARGEST_SHARE * net.places().size()) {
                opened.add(instance.path());
                open(instance.children(), net);
            }
        }
    }

    private Stream<Instance> unopened(List<Instance> instances) {
        return instances.stream()
                .flatMap(instance ->
                        opened.contains(instance.path()) && !instance.children().isEmpty()
                                ? unopened(instance.children())
                                : Stream.of(instance));
    }

    /** Adds their station if it is new. A switch may keep instances that its two modes declare in different orders, so it sorts them. */
    private Members membersOf(List<Instance> instances, Configuration net) {
        Instance[] sorted =
                instances.stream().sorted(Comparator.comparing(Instance::path)).toArray(Instance[]::new);
        Contents own = Contents.without(stands, sorted);
        List<String> names = Stream.of(sorted).map(Instance::path).toList();
        List<?> identity = List.of(
                names,
                own.isComposite(),
                own.places.stream().map(place -> net.places().get(place).name()).toList(),
                own.transitions.stream()
                        .map(index -> net.transitions().get(index).name())
                        .toList());
        Station station = known.computeIfAbsent(identity, _ -> {
            int first = stations.isEmpty() ? 0 : stations.getLast().endPlace();
            stations.add(new Station(stations.size(), names, first, first + own.places.size(), own.isComposite()));
            return stations.getLast();
        });
        return new Members(station, own.places, own.transitions);
    }
}
