package org.reachline.states.encoding.structure;

import java.util.List;
import org.reachline.semantics.step.Nets;

/** What the arcs of one configuration prove about all its reachable markings. Immutable and deterministic. */
public final class Structure {
    /** The bound of a place that may be unbounded. */
    public static final long UNKNOWN = Long.MAX_VALUE;

    /** A {@link PlaceConcurrency} takes room and time in the square of the places. */
    private static final int MOST_PAIRED_PLACES = 4096;

    private final Flow flow;
    private final List<Group> groups;
    private final long[] bounds;

    /**
     * Places that never hold more than one token between them.
     *
     * @param apart whether that token meets no other, so that nothing follows from where it is
     */
    public record Group(int[] places, boolean mayBeEmpty, boolean apart) {}

    public Structure(Nets nets, int configuration) {
        Flow whole = Flow.of(nets, configuration);
        if (whole.placeCount() <= MOST_PAIRED_PLACES) {
            PlaceConcurrency concurrency = new PlaceConcurrency(
                    whole.declared(),
                    whole.transitions().stream()
                            .map(arcs -> PlaceEffect.of(arcs.takes(), arcs.puts(), List.of()))
                            .toList(),
                    _ -> {});
            flow = new Flow(whole.declared(), concurrency.fireable(whole.transitions()));
            groups = ExclusiveGroups.find(flow, concurrency);
        } else {
            flow = whole;
            groups = TokenRanges.find(flow);
        }
        int grouped = groups.stream().mapToInt(group -> group.places().length).sum();
        bounds = grouped == flow.placeCount() ? new long[grouped] : Bounds.of(flow);
        for (Group group : groups) {
            for (int place : group.places()) {
                bounds[place] = 1;
            }
        }
    }

    /** Returns disjoint groups. */
    public List<Group> groups() {
        return groups;
    }

    /** Returns a number that the tokens of a place never exceed, or {@link #UNKNOWN}. */
    public long bound(int place) {
        return bounds[place];
    }

    public Basis newBasis() {
        return new Basis(flow);
    }
}
