package org.reachline.states.encoding.structure;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Transition;
import org.reachline.model.ordering.DisjointSets;

/** Finds the connected parts of a net in which a single token moves, in a time that is linear in the net. */
final class TokenRanges {
    /** The tables of a group take the square of its size. */
    private static final int GROUP_SIZE = 127;

    private TokenRanges() {}

    /** Returns groups that cover those parts. */
    static List<Structure.Group> find(Flow flow) {
        DisjointSets parts = new DisjointSets(flow.placeCount());
        BitSet fed = new BitSet();
        for (Flow.Arcs arcs : flow.transitions()) {
            int[] places = IntStream.concat(
                            arcs.takes().stream().mapToInt(Transition.Take::place),
                            arcs.puts().stream().mapToInt(Transition.Put::place))
                    .toArray();
            for (int place : places) {
                parts.join(places[0], place);
            }
            if (arcs.puts().stream().mapToLong(Transition.Put::weight).sum()
                    > arcs.takes().stream().mapToLong(Transition.Take::weight).sum()) {
                fed.set(places[0]);
            }
        }
        return IntStream.range(0, flow.placeCount())
                .boxed()
                .collect(Collectors.groupingBy(parts::leastWith, TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(part -> part.stream().noneMatch(fed::get)
                        && part.stream()
                                        .mapToLong(place -> flow.declared()[place])
                                        .sum()
                                == 1)
                .flatMap(part -> Lists.partition(part, GROUP_SIZE).stream())
                .map(places -> new Structure.Group(Ints.toArray(places), true, true))
                .toList();
    }
}
