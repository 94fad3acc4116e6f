package org.reachline.check.job;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.Switch;

/** A model's configurations in groups: those that switches with {@code keep} join are answered together. Immutable. */
final class Groups {
    private final Model model;

    /** For each configuration, the least one of its group, which names the group. */
    private final int[] groups;

    Groups(Model model) {
        this.model = model;
        groups = IntStream.range(0, model.configurations().size()).toArray();
        for (Switch change : model.switches()) {
            int one = groups[change.source()];
            int other = groups[change.target()];
            if (!change.kept().isEmpty() && one != other) {
                Arrays.setAll(
                        groups, index -> groups[index] == Math.max(one, other) ? Math.min(one, other) : groups[index]);
            }
        }
    }

    int of(int configuration) {
        return groups[configuration];
    }

    boolean leavesGroup(Switch change) {
        return of(change.source()) != of(change.target());
    }

    /** Returns some configurations of a group, and then those of the group that switches lead to from there. */
    List<Integer> closureWithinGroup(Set<Integer> starts) {
        return closure(starts, index -> !leavesGroup(model.switches().get(index)));
    }

    private List<Integer> closure(Collection<Integer> starts, IntPredicate usableSwitch) {
        List<List<Integer>> targets = new ArrayList<>();
        model.configurations().forEach(_ -> targets.add(new ArrayList<>()));
        IntStream.range(0, model.switches().size())
                .filter(usableSwitch)
                .mapToObj(model.switches()::get)
                .forEach(change -> targets.get(change.source()).add(change.target()));
        List<Integer> reached = new ArrayList<>(starts);
        Set<Integer> seen = new HashSet<>(starts);
        for (int next = 0; next < reached.size(); next++) {
            targets.get(reached.get(next)).stream().filter(seen::add).forEach(reached::add);
        }
        return reached;
    }

    /** Returns, for each group that may be entered, where it may be, if these switches are never taken. */
    Map<Integer, Set<Integer>> possibleEntries(BitSet neverTaken) {
        Set<Integer> reached = Set.copyOf(closure(List.of(model.initial()), index -> !neverTaken.get(index)));
        List<Integer> entries = new ArrayList<>(List.of(model.initial()));
        for (int index = 0; index < model.switches().size(); index++) {
            Switch change = model.switches().get(index);
            if (!neverTaken.get(index) && leavesGroup(change) && reached.contains(change.source())) {
                entries.add(change.target());
            }
        }
        return byGroup(entries);
    }

    Map<Integer, Set<Integer>> byGroup(Collection<Integer> configurations) {
        return configurations.stream().collect(Collectors.groupingBy(this::of, LinkedHashMap::new, Collectors.toSet()));
    }
}
