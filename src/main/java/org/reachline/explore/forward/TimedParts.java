package org.reachline.explore.forward;

import java.util.Arrays;
import java.util.Iterator;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.StoreCursor;
import org.reachline.states.part.PackedPart;
import org.reachline.states.part.PartCutter;
import org.reachline.states.symbolic.SetDiagrams;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** Gives the markings and visited sets of an owner that has finished its search, as parts. */
final class TimedParts {
    private TimedParts() {}

    static Iterator<PackedPart> of(SetGraph graph, MarkingStore store, int mostUnits) {
        MarkingCodec codec = graph.codec();
        StoreCursor cursor = new StoreCursor(store);
        return new PartCutter(
                cutter -> {
                    boolean any = cursor.advance();
                    if (any) {
                        cutter.add(
                                codec.configurationOf(cursor.markings, cursor.at),
                                codec.unpackTokens(cursor.markings, cursor.at),
                                cursor.visited);
                    }
                    return any;
                },
                new SetDiagrams(graph.sets().diagrams(), graph.sets().layouts()),
                configuration -> Arrays.stream(codec.order().places(configuration))
                        .filter(place -> codec.nets().get(configuration).stop(place) > 0)
                        .toArray(),
                mostUnits);
    }
}
