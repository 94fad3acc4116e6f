package org.reachline.compose;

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
import org.reachline.property.MoveFilter;

/**
 * Tells from the structure that some transitions lie on no cycle: those that change the tokens of a {@link PlaceLineages lineage} in a way that
 * nothing undoes, and those that only they drive.
 */
final class SpentTransitions {
    private static final int MOST_ROUNDS = 64;

    private final SymbolicTask task;
    private final PlaceLineages lineages;

    private record Change(int lineage, boolean gain) {}

    private record Member(int configuration, int index, Transition transition, List<Change> changes) {}

    SpentTransitions(SymbolicTask task) {
        this.task = task;
        lineages = new PlaceLineages(task.model);
    }

    /** Returns transitions that no cycle of some moves among some configurations fires. */
    Fires among(MoveFilter moves, BitSet configurations) {
        List<BitSet> spent = new ArrayList<>();
        List<Member> left = new ArrayList<>();
        for (SymbolicConfiguration mode : task.modes) {
            spent.add(new BitSet());
            moves.avoidedIn(mode.index()).forEach(spent.getLast()::set);
            IntStream.range(0, mode.configuration().transitions().size())
                    .filter(index ->
                            configurations.get(mode.index()) && !spent.getLast().get(index))
                    .forEach(index -> left.add(member(mode, index)));
        }
        Set<Change> switching = bySwitches(configurations);
        for (int round = 0; round < MOST_ROUNDS; round++) {
            task.forest.meter.spend(left.size());
            Set<Change> possible = new HashSet<>(switching);
            left.forEach(member -> possible.addAll(member.changes));
            for (Member member : left) {
                BitSet own = spent.get(member.configuration);
                boolean undriven = !member.transition.spontaneous()
                        && member.transition.triggers().stream()
                                .flatMap(List::stream)
                                .allMatch(own::get);
                own.set(
                        member.index,
                        undriven
                                || member.changes.stream()
                                        .anyMatch(change ->
                                                !possible.contains(new Change(change.lineage, !change.gain))));
            }
            if (!left.removeIf(member -> spent.get(member.configuration).get(member.index))) {
                break;
            }
        }
        return new Fires(
                spent.stream().map(own -> own.stream().boxed().toList()).toList());
    }

    private Member member(SymbolicConfiguration mode, int index) {
        Transition transition = mode.configuration().transitions().get(index);
        Map<Integer, Long> gains = new HashMap<>();
        transition
                .takes()
                .forEach(
                        take -> gains.merge(lineages.of(mode.index(), take.place()), (long) -take.weight(), Long::sum));
        transition
                .puts()
                .forEach(put -> gains.merge(lineages.of(mode.index(), put.place()), (long) put.weight(), Long::sum));
        return new Member(
                mode.index(),
                index,
                transition,
                gains.entrySet().stream()
                        .filter(gain -> gain.getValue() != 0)
                        .map(gain -> new Change(gain.getKey(), gain.getValue() > 0))
                        .toList());
    }

    /** A switch may lose the tokens that it does not keep, and gain the declared ones. */
    private Set<Change> bySwitches(BitSet configurations) {
        List<Switch> inner = task.model.switches().stream()
                .filter(change -> change.target() != Switch.OUTSIDE
                        && configurations.get(change.source())
                        && configurations.get(change.target()))
                .toList();
        BitSet sources = new BitSet();
        inner.forEach(change -> sources.set(change.source()));
        Set<Change> changes = new HashSet<>();
        for (Switch change : inner) {
            if (sources.get(change.target())) {
                notKept(change, change.source(), Switch.KeptPlace::source)
                        .forEach(lineage -> changes.add(new Change(lineage, false)));
                notKept(change, change.target(), Switch.KeptPlace::target)
                        .forEach(lineage -> changes.add(new Change(lineage, true)));
            }
        }
        return changes;
    }

    /** Returns the lineages of the places at one end of a switch that it does not keep exactly once. */
    private IntStream notKept(Switch change, int configuration, ToIntFunction<Switch.KeptPlace> end) {
        int[] kept =
                new int[task.model.configurations().get(configuration).places().size()];
        task.forest.meter.spend(kept.length);
        change.kept().forEach(place -> kept[end.applyAsInt(place)]++);
        return IntStream.range(0, kept.length)
                .filter(place -> kept[place] != 1)
                .map(place -> lineages.of(configuration, place));
    }
}
