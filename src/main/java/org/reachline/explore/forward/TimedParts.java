package org.reachline.explore.forward;

import com.google.common.collect.AbstractIterator;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.tables.MarkingStore;
import org.reachline.explore.tables.StretchCursor;
import org.reachline.explore.tables.TableStretch;
import org.reachline.states.part.ClockDiagrams;
import org.reachline.states.part.GraphPartCutter;
import org.reachline.states.part.PackedPart;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.SetDiagrams;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.marking.MarkingCodec;

/** Gives the markings and visited sets of an owner that has finished its search, as parts. Each thread of its team cuts one at a time. */
final class TimedParts extends AbstractIterator<PackedPart> {
    private final SearchTeam team;
    private final List<GraphPartCutter> cutters;
    private final Queue<PackedPart> finished = new ConcurrentLinkedQueue<>();

    /** The team's helpers leave after the last part. */
    TimedParts(SearchTeam team, MarkingStore store, long tableBytes) {
        this.team = team;
        List<SetGraph> graphs = team.graphs();
        Deque<TableStretch> stretches = new ConcurrentLinkedDeque<>(TableStretch.of(store, _ -> true, graphs.size()));
        int mostUnits = GraphPartCutter.unitsFor(tableBytes / graphs.size());
        cutters = graphs.stream()
                .map(graph -> cutterOf(graph, new StretchCursor(stretches, graph), mostUnits))
                .toList();
    }

    @Override
    protected @Nullable PackedPart computeNext() {
        if (finished.isEmpty()) {
            team.graphs().getFirst().sets().crew().run(member -> {
                if (cutters.get(member).hasNext()) {
                    finished.add(cutters.get(member).next());
                }
            });
        }
        if (finished.isEmpty()) {
            team.resize(1);
            return endOfData();
        }
        return finished.remove();
    }

    private static GraphPartCutter cutterOf(SetGraph graph, StretchCursor cursor, int mostUnits) {
        MarkingCodec codec = graph.codec();
        LongMarkings longs = new LongMarkings(codec);
        LabelledSets sets = graph.sets();
        GraphPartCutter parts = new GraphPartCutter(
                cutter -> cursor.giveNext(next -> cutter.add(
                        codec.configurationOf(next.table.cells, next.slot),
                        longs.of(next.table.cells, next.slot),
                        next.visited())),
                sets.areDiagrams() ? new SetDiagrams(sets.diagrams(), sets.layouts()) : ClockDiagrams.UNTIMED,
                longs::fieldsOf,
                configuration -> Arrays.stream(codec.order().places(configuration))
                        .filter(place -> codec.nets().get(configuration).stop(place) > 0)
                        .toArray(),
                mostUnits);
        return sets.areDiagrams() ? parts : parts.withZones(sets::pieceOf);
    }
}
