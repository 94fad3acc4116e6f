package org.reachline.compose.layout;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.ordering.DisjointSets;

/** Groups the instances of a task, at every depth, into families of those that switches keep as one another. */
final class KeptInstanceGroups {
    /** An instance in one configuration. Sites are numbered through the whole task. */
    record Site(int number, int configuration, Instance instance, List<Site> children) {}

    private final List<Site> topLevel = new ArrayList<>();
    private final List<Map<Integer, List<Integer>>> sitesAbovePlace = new ArrayList<>();
    private final List<Site> sites = new ArrayList<>();
    private final ListMultimap<Integer, Site> families = ArrayListMultimap.create();
    private final DisjointSets kin;
    private int nextNumber;

    KeptInstanceGroups(Model model) {
        for (int configuration = 0; configuration < model.configurations().size(); configuration++) {
            sitesAbovePlace.add(new HashMap<>());
            for (Instance instance : model.configurations().get(configuration).instances()) {
                topLevel.add(visit(configuration, instance, List.of()));
            }
        }
        kin = new DisjointSets(sites.size());
        for (Switch change : model.switches()) {
            for (Switch.KeptPlace kept : change.kept()) {
                List<Integer> sources = above(change.source(), kept.source());
                List<Integer> targets = above(change.target(), kept.target());
                checkArgument(sources.size() == targets.size(), "a kept instance changes its structure");
                for (int depth = 0; depth < sources.size(); depth++) {
                    kin.join(sources.get(depth), targets.get(depth));
                }
            }
        }
        sites.forEach(site -> families.put(kin.leastWith(site.number()), site));
    }

    List<List<Site>> topLevel() {
        return familiesOf(topLevel);
    }

    List<List<Site>> children(List<Site> family) {
        return familiesOf(
                family.stream().flatMap(site -> site.children().stream()).toList());
    }

    private List<List<Site>> familiesOf(List<Site> members) {
        return members.stream()
                .map(site -> kin.leastWith(site.number()))
                .distinct()
                .map(families::get)
                .toList();
    }

    private Site visit(int configuration, Instance instance, List<Integer> ancestors) {
        int number = nextNumber++;
        List<Integer> chain = new ArrayList<>(ancestors);
        chain.add(number);
        instance.places().forEach(place -> sitesAbovePlace.get(configuration).put(place, chain));
        List<Site> children = new ArrayList<>();
        instance.children().forEach(child -> children.add(visit(configuration, child, chain)));
        sites.add(new Site(number, configuration, instance, children));
        return sites.getLast();
    }

    private List<Integer> above(int configuration, int place) {
        return requireNonNull(sitesAbovePlace.get(configuration).get(place), "a place has no instance");
    }
}
