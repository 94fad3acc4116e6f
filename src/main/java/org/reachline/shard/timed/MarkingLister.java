package org.reachline.shard.timed;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.shard.MarkingList;
import org.reachline.symbolic.SetGraph;
import org.reachline.symbolic.StateSets;

/** Lists finished markings, and gives up once the lists are too long. One thread uses it at a time. */
final class MarkingLister {
    /** Few markings take less once they are compressed, so that lists of too many need not be begun. */
    private static final int LEAST_BYTES_PER_MARKING = 2;

    private static final int PLAIN_BYTES_PER_LIST = 1 << 20;

    private final SetGraph graph;
    private final int mostPlaces;
    private final List<MarkingList> lists = new ArrayList<>();
    private MarkingList.@Nullable Builder next;
    private long bytesLeft;

    MarkingLister(SetGraph graph) {
        this.graph = graph;
        mostPlaces = graph.codec().nets().mostPlaces();
    }

    /** Until this is called, nothing is listed. */
    void begin(long markings, int mostBytes) {
        bytesLeft = mostBytes;
        next = markings > mostBytes / LEAST_BYTES_PER_MARKING ? null : new MarkingList.Builder(mostPlaces);
    }

    boolean isListing() {
        return next != null;
    }

    /** Takes all the states of a source, whose moves have been found. */
    void add(StateSets states, int source, boolean standstill) {
        MarkingList.Builder list = next;
        if (list != null) {
            int set = states.sets[source];
            list.add(new MarkingList.Entry(
                    states.configuration(source),
                    graph.codec().unpackTokens(states.markings, source * states.words),
                    graph.sets().diagrams().size(set),
                    states.switchesInside(source),
                    graph.anyStuck(states, source, set),
                    graph.anyAtRest(states, source, set),
                    standstill));
            if (list.length() >= PLAIN_BYTES_PER_LIST) {
                end(list);
            }
        }
    }

    /** Returns the lists of all the markings that were added, unless it has given up. */
    Optional<List<MarkingList>> finish() {
        if (next != null) {
            end(next);
        }
        return next == null ? Optional.empty() : Optional.of(List.copyOf(lists));
    }

    private void end(MarkingList.Builder list) {
        lists.add(list.build());
        bytesLeft -= lists.getLast().compressed().length;
        next = bytesLeft < 0 ? null : new MarkingList.Builder(mostPlaces);
    }
}
