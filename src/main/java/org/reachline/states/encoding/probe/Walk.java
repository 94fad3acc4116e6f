package org.reachline.states.encoding.probe;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.reachline.model.State;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.step.Nets;
import org.reachline.semantics.step.SuccessorLister;

/** One random path, which watches for a stretch that can be repeated with ever more tokens. For one thread. */
final class Walk {
    private final Nets nets;
    private final Pumps pumps;
    private final State start;
    private final List<SuccessorLister.Edge> path = new ArrayList<>();
    private final Map<Long, Integer> firstVisits = new HashMap<>();
    private final Map<Long, Integer> lastVisits = new HashMap<>();

    Walk(Nets nets, Pumps pumps, State start) {
        this.nets = nets;
        this.pumps = pumps;
        this.start = start;
    }

    State end() {
        return stateAfter(path.size());
    }

    /**
     * Follows an edge, and returns the number of earlier states that it looked at again.
     *
     * @throws NoVerdictException if the walk now proves the task unbounded
     */
    int follow(SuccessorLister.Edge edge) {
        path.add(edge);
        long likeness = pumps.likeness(edge.target());
        Integer first = firstVisits.putIfAbsent(likeness, path.size());
        Integer last = lastVisits.put(likeness, path.size());
        return first == null || last == null ? 0 : check(last) + check(first);
    }

    private int check(int from) {
        State first = stateAfter(from);
        if (!Pumps.covers(first, end())) {
            return 0;
        }
        OptionalInt place = pumps.pumpedPlace(first, path.subList(from, path.size()));
        if (place.isPresent()) {
            String name = nets.get(first.configuration())
                    .configuration()
                    .places()
                    .get(place.getAsInt())
                    .name();
            throw new NoVerdictException(
                    NoVerdictException.Reason.UNBOUNDED,
                    "the model is unbounded: place " + name + " can gain tokens without end");
        }
        return path.size() - from;
    }

    private State stateAfter(int edges) {
        return edges == 0 ? start : path.get(edges - 1).target();
    }
}
