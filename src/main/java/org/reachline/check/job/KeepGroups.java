package org.reachline.check.job;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.check.exchange.TaskRegion;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.ordering.DisjointSets;

/** A model's configurations in groups: those that switches with {@code keep} join are answered together. Immutable. */
public final class KeepGroups {
    private final Model model;

    /** For each configuration, the indexes of the switches from it. */
    private final List<List<Integer>> switchesFrom;

    /** For each configuration, the one that names its group. */
    private final int[] groups;

    /** If {@code whole}, every switch joins. */
    public KeepGroups(Model model, boolean whole) {
        this.model = model;
        switchesFrom = model.switchesBySource();
        DisjointSets joined = new DisjointSets(model.configurations().size());
        for (Switch change : model.switches()) {
            if (whole || !change.kept().isEmpty()) {
                joined.join(change.source(), change.target());
            }
        }
        groups = IntStream.range(0, model.configurations().size())
                .map(joined::leastWith)
                .toArray();
    }

    public int of(int configuration) {
        return groups[configuration];
    }

    int target(int switchIndex) {
        return model.switches().get(switchIndex).target();
    }

    boolean leavesGroup(int switchIndex) {
        return of(model.switches().get(switchIndex).source()) != of(target(switchIndex));
    }

    List<Integer> switchesFrom(List<Integer> configurations) {
        return configurations.stream()
                .flatMap(source -> switchesFrom.get(source).stream())
                .toList();
    }

    /** Returns the switches that leave their group from some configurations, in a set of the caller's own. */
    Set<Integer> exitsFrom(List<Integer> configurations) {
        return switchesFrom(configurations).stream()
                .filter(this::leavesGroup)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Returns some configurations of a group, and then those of the group that switches lead to from there. */
    List<Integer> closureWithinGroup(Set<Integer> starts) {
        return closure(starts, index -> !leavesGroup(index));
    }

    /** Returns what some entries of one group may reach within it. */
    TaskRegion regionOf(Set<Integer> entries) {
        List<Integer> configurations = closureWithinGroup(new TreeSet<>(entries));
        List<Integer> switches = switchesFrom(configurations);
        return new TaskRegion(
                configurations.subList(0, entries.size()),
                configurations,
                switches,
                switches.stream().filter(this::leavesGroup).toList());
    }

    /** Returns the region of each group that may be entered. */
    List<TaskRegion> possibleRegions() {
        return possibleEntries(new BitSet()).values().stream()
                .map(this::regionOf)
                .toList();
    }

    /** Returns, for each group that may be entered, where it may be, if these switches are never taken. */
    Map<Integer, Set<Integer>> possibleEntries(BitSet neverTaken) {
        List<Integer> entries = new ArrayList<>(List.of(model.initial()));
        for (int index : switchesFrom(closure(entries, usable -> !neverTaken.get(usable)))) {
            if (!neverTaken.get(index) && leavesGroup(index)) {
                entries.add(target(index));
            }
        }
        return byGroup(entries);
    }

    Map<Integer, Set<Integer>> byGroup(Collection<Integer> configurations) {
        return configurations.stream().collect(Collectors.groupingBy(this::of, LinkedHashMap::new, Collectors.toSet()));
    }

    private List<Integer> closure(Collection<Integer> starts, IntPredicate usableSwitch) {
        List<Integer> reached = new ArrayList<>(starts);
        Set<Integer> seen = new HashSet<>(starts);
        for (int next = 0; next < reached.size(); next++) {
            for (int index : switchesFrom.get(reached.get(next))) {
                if (usableSwitch.test(index) && seen.add(target(index))) {
                    reached.add(target(index));
                }
            }
        }
        return reached;
    }
}
