package org.reachline.explore.untimed;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.reachline.explore.untimed.table.VisitedSet;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.platform.memory.MemoryPool;
import org.reachline.states.graph.StateGraph;
import org.reachline.states.markings.MarkingCollector;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.markings.MarkingDiagram.Kind;
import org.reachline.states.markings.PackedRows;
import org.reachline.states.part.ClockDiagrams;
import org.reachline.states.part.GraphPartCutter;
import org.reachline.states.part.PackedPart;

/** Lists an owner's finished states, as diagrams or as parts. */
final class StateLister {
    private static final int STATES_AT_ONCE = 1024;

    private StateLister() {}

    /**
     * Returns nothing if the memory is short or the diagrams take over some bytes. {@code states} is by configuration. The states come in no
     * order, so they share nodes only if sorted all at once.
     */
    static Optional<List<MarkingDiagram>> list(
            StateGraph graph,
            VisitedSet visited,
            long[] states,
            int mostBytes,
            MemoryPool memory,
            ObjIntConsumer<PackedRows> onSorted) {
        try (MarkingCollector collector = new MarkingCollector(
                states.length, graph::fields, graph.words(), mostBytes, new MemoryAccount(memory))) {
            for (int configuration = 0; configuration < states.length; configuration++) {
                if (states[configuration] > 0) {
                    collector.expect(configuration, Kind.ALL_UNSORTED, states[configuration]);
                }
            }
            for (visited.startSifting(); visited.sifting(); ) {
                visited.sift(Integer.MAX_VALUE, state -> {
                    collector.add(graph.configurationOf(state[0]), Kind.ALL_UNSORTED, state, 1);
                    return false;
                });
            }
            collector.flush(onSorted);
            return collector.finish();
        }
    }

    static Iterator<PackedPart> parts(StateGraph graph, VisitedSet visited, int mostUnits) {
        VisitedSet.Reading reading = visited.new Reading();
        return new GraphPartCutter(
                cutter -> reading.show(STATES_AT_ONCE, state -> cutter.add(graph.configurationOf(state[0]), state, 0)),
                ClockDiagrams.UNTIMED,
                graph::fields,
                _ -> new int[0],
                mostUnits);
    }
}
