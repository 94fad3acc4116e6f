package org.reachline.compose;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.ordering.StrongParts;
import org.reachline.property.MoveFilter;

/**
 * Tells from the structure which of some moves may lie on a cycle of them. A switch must lead to a configuration with a way back. A transition
 * must be driven, and may change the tokens of a {@link PlaceLineages lineage} only in a way that something in those configurations undoes.
 */
final class RepeatableMoves {
    private static final int MOST_ROUNDS = 64;

    final MoveFilter moves;

    private final SymbolicTask task;
    private final List<BitSet> spent = new ArrayList<>();
    private final List<BitSet> untouched = new ArrayList<>();

    private record Change(int lineage, boolean gain) {}

    private record Member(int configuration, int index, Transition transition, List<Change> changes) {}

    /** The candidates only avoid some transitions and switches. */
    RepeatableMoves(SymbolicTask task, MoveFilter candidates) {
        this.task = task;
        MutableGraph<Integer> switching =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        for (SymbolicConfiguration mode : task.modes) {
            spent.add(new BitSet());
            untouched.add(new BitSet());
            candidates.avoidedIn(mode.index()).forEach(spent.getLast()::set);
            switching.addNode(mode.index());
            task.leaving(mode, candidates).forEach(passage -> switching.putEdge(mode.index(), passage.target()));
        }
        BitSet circling = new BitSet();
        for (Set<Integer> part : StrongParts.of(switching)) {
            List<Integer> inner = part.stream()
                    .flatMap(index -> task.leaving(task.modes.get(index), candidates).stream())
                    .filter(passage -> part.contains(passage.target()))
                    .map(SymbolicSwitch::index)
                    .toList();
            inner.forEach(circling::set);
            judge(part, inner.stream().map(task.model.switches()::get).toList());
        }
        moves = MoveFilter.stepsAnd(task.model, circling::get)
                .avoiding(new Fires(
                        spent.stream().map(own -> own.stream().boxed().toList()).toList()));
    }

    /** Returns the places whose clocks no such cycle restarts. */
    BitSet untouchedIn(SymbolicConfiguration mode) {
        return untouched.get(mode.index());
    }

    private void judge(Set<Integer> configurations, List<Switch> switches) {
        List<Member> left = new ArrayList<>();
        for (int configuration : configurations) {
            SymbolicConfiguration mode = task.modes.get(configuration);
            IntStream.range(0, mode.configuration().transitions().size())
                    .filter(index -> !spent.get(configuration).get(index))
                    .forEach(index -> left.add(member(mode, index)));
        }
        // A switch may lose the tokens that it does not keep, and gain the declared ones.
        Set<Change> switching = new HashSet<>();
        BitSet touched = new BitSet();
        for (Switch change : switches) {
            notKept(change, change.source(), Switch.KeptPlace::source)
                    .forEach(lineage -> switching.add(new Change(lineage, false)));
            notKept(change, change.target(), Switch.KeptPlace::target)
                    .forEach(lineage -> switching.add(new Change(lineage, true)));
            change.kept().stream()
                    .filter(kept -> !kept.keepsClock())
                    .forEach(kept -> touched.set(task.lineage(change.source(), kept.source())));
        }
        for (int round = 0; round < MOST_ROUNDS; round++) {
            if (!dropSpent(left, switching)) {
                break;
            }
        }
        switching.forEach(change -> touched.set(change.lineage));
        left.forEach(member -> member.transition
                .touchedPlaces()
                .forEach(place -> touched.set(task.lineage(member.configuration, place))));
        for (int configuration : configurations) {
            IntStream.range(
                            0,
                            task.model
                                    .configurations()
                                    .get(configuration)
                                    .places()
                                    .size())
                    .filter(place -> !touched.get(task.lineage(configuration, place)))
                    .forEach(untouched.get(configuration)::set);
        }
    }

    private boolean dropSpent(List<Member> left, Set<Change> switching) {
        task.forest.meter.spend(left.size());
        Set<Change> possible = new HashSet<>(switching);
        left.forEach(member -> possible.addAll(member.changes));
        for (Member member : left) {
            BitSet own = spent.get(member.configuration);
            own.set(
                    member.index,
                    !member.transition.isTriggeredBy(driver -> !own.get(driver))
                            || member.changes.stream()
                                    .anyMatch(change -> !possible.contains(new Change(change.lineage, !change.gain))));
        }
        return left.removeIf(member -> spent.get(member.configuration).get(member.index));
    }

    private Member member(SymbolicConfiguration mode, int index) {
        Transition transition = mode.configuration().transitions().get(index);
        Map<Integer, Long> gains = new HashMap<>();
        transition
                .takes()
                .forEach(take ->
                        gains.merge(task.lineage(mode.index(), take.place()), (long) -take.weight(), Long::sum));
        transition
                .puts()
                .forEach(put -> gains.merge(task.lineage(mode.index(), put.place()), (long) put.weight(), Long::sum));
        return new Member(
                mode.index(),
                index,
                transition,
                gains.entrySet().stream()
                        .filter(gain -> gain.getValue() != 0)
                        .map(gain -> new Change(gain.getKey(), gain.getValue() > 0))
                        .toList());
    }

    /** Returns the lineages of the places at one end of a switch that it does not keep exactly once. */
    private IntStream notKept(Switch change, int configuration, ToIntFunction<Switch.KeptPlace> end) {
        int[] kept =
                new int[task.model.configurations().get(configuration).places().size()];
        task.forest.meter.spend(kept.length);
        change.kept().forEach(place -> kept[end.applyAsInt(place)]++);
        return IntStream.range(0, kept.length)
                .filter(place -> kept[place] != 1)
                .map(place -> task.lineage(configuration, place));
    }
}
