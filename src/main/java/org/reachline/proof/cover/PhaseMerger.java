package org.reachline.proof.cover;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.cover.Automaton.Arc;

/** Merges the phases of an automaton that have the same facts, caps and future in every mode. That changes none of its runs. */
final class PhaseMerger {
    private PhaseMerger() {}

    static Automaton merge(Automaton whole) {
        int[] classes = new int[whole.phases().size()];
        for (int count = 0, before = -1; count != before; ) {
            Map<List<?>, Integer> known = new HashMap<>();
            int[] coarser = classes.clone();
            for (int phase = 0; phase < classes.length; phase++) {
                Interruption.poll();
                classes[phase] = known.computeIfAbsent(signatureOf(phase, whole, coarser), _ -> known.size());
            }
            before = count;
            count = known.size();
        }
        List<Integer> firsts = new ArrayList<>();
        IntStream.range(0, classes.length)
                .filter(phase -> classes[phase] == firsts.size())
                .forEach(firsts::add);
        BitSet restarting = new BitSet();
        whole.restarting().stream().forEach(phase -> restarting.set(classes[phase]));
        return new Automaton(
                firsts.stream().map(whole.phases()::get).toList(),
                restarting,
                whole.modes().stream()
                        .map(part -> new Automaton.Part(
                                classes[part.declared()],
                                firsts.stream().map(part.caps()::get).toList(),
                                firsts.stream()
                                        .flatMap(first -> arcsFrom(first, classes[first], part, classes).stream())
                                        .toList()))
                        .toList());
    }

    private static List<?> signatureOf(int phase, Automaton whole, int[] classes) {
        return List.of(
                classes[phase],
                whole.phases().get(phase),
                whole.restarting().get(phase),
                whole.modes().stream()
                        .map(part -> List.of(part.caps().get(phase), Set.copyOf(arcsFrom(phase, 0, part, classes))))
                        .toList());
    }

    private static List<Arc> arcsFrom(int phase, int newSource, Automaton.Part part, int[] classes) {
        return part.arcs().stream()
                .filter(arc -> arc.source() == phase)
                .map(arc -> new Arc(
                        newSource, classes[arc.target()], arc.label(), arc.earliest(), arc.latest(), arc.isIdle()))
                .distinct()
                .sorted(Comparator.comparingInt(Arc::target))
                .toList();
    }
}
