package org.reachline.semantics.warning;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;

/** Rules out from a model's structure that it takes steps or urgent switches for ever in no time, whatever other switches come between. */
public final class InstantCycles {
    private InstantCycles() {}

    /** Takes all configurations as one net, in which each kept place is one with its source. Returns false if it cannot tell. */
    public static boolean areRuledOut(Model model) {
        List<Configuration> nets = model.configurations();
        List<Switch> switches = model.switches().stream()
                .filter(change -> change.target() != Switch.OUTSIDE)
                .toList();
        if (switches.stream().anyMatch(Switch::urgent)) {
            return false;
        }
        int[] first = new int[nets.size() + 1];
        Arrays.setAll(
                first,
                index -> index == 0
                        ? 0
                        : first[index - 1] + nets.get(index - 1).places().size());
        DisjointSets joined = new DisjointSets(first[nets.size()]);
        BitSet replaced = new BitSet();
        for (Switch change : switches) {
            change.kept()
                    .forEach(kept -> joined.join(
                            first[change.source()] + kept.source(), first[change.target()] + kept.target()));
            replaced.or(allBut(change.kept().stream().mapToInt(Switch.KeptPlace::source), first, change.source()));
            replaced.or(allBut(change.kept().stream().mapToInt(Switch.KeptPlace::target), first, change.target()));
        }
        List<Transition> all = new ArrayList<>();
        for (int index = 0; index < nets.size(); index++) {
            int places = first[index];
            int earlier = all.size();
            nets.get(index)
                    .transitions()
                    .forEach(own -> all.add(moved(own, place -> joined.leastWith(places + place), earlier)));
        }
        int steps = all.size();
        // A switch may fill and empty a place that it does not keep, as often as it likes.
        replaced.stream()
                .map(joined::leastWith)
                .forEach(place -> all.add(new Transition(
                        "switch",
                        List.of(new Transition.Take(place, 1, 0, Transition.Take.INFINITY)),
                        List.of(new Transition.Put(place, 1)),
                        List.of(),
                        List.of(),
                        false,
                        true,
                        nets.getFirst().location())));
        return Repetition.among(all, index -> all.get(index).takes().stream().allMatch(take -> take.earliest() == 0))
                .get(0, steps)
                .isEmpty();
    }

    private static BitSet allBut(IntStream kept, int[] first, int configuration) {
        BitSet others = new BitSet();
        others.set(first[configuration], first[configuration + 1]);
        kept.forEach(place -> others.clear(first[configuration] + place));
        return others;
    }

    private static Transition moved(Transition own, IntUnaryOperator places, int earlier) {
        return new Transition(
                own.name(),
                Lists.transform(
                        own.takes(),
                        take -> new Transition.Take(
                                places.applyAsInt(take.place()), take.weight(), take.earliest(), take.latest())),
                Lists.transform(own.puts(), put -> new Transition.Put(places.applyAsInt(put.place()), put.weight())),
                List.of(),
                Lists.transform(own.triggers(), drivers -> Lists.transform(drivers, driver -> earlier + driver)),
                own.needsAllTriggers(),
                own.anytime(),
                own.location());
    }
}
