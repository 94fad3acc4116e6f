package org.reachline.compose;

import com.google.common.primitives.Ints;
import java.util.List;
import org.reachline.compose.diagram.Relation;
import org.reachline.compose.diagram.Saturation;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.compose.relation.ConfigurationRelations;
import org.reachline.compose.relation.FormulaFilters;
import org.reachline.model.Configuration;
import org.reachline.model.State;

/**
 * One configuration, ready for work on sets. Its sets hold <em>moments</em>: the states of the graph, and the states
 * passed while waiting in them.
 *
 * @param still keeps the moments at which time may pass and changes nothing
 * @param patient keeps the moments at which no urgent switch is open
 * @param marked for each level
 */
record SymbolicConfiguration(
        int index,
        Configuration configuration,
        LevelLayout layout,
        ConfigurationRelations dynamics,
        Saturation saturation,
        Relation still,
        Relation patient,
        FormulaFilters filters,
        List<MarkedPlaces> marked) {
    /** Whether an {@code anytime} transition has a window that closes. A step can then be possible early in a wait, and none at its end. */
    boolean canMissSteps() {
        return configuration.canMissSteps();
    }

    int[] vectorOf(State state) {
        return layout.levels().stream()
                .mapToInt(level -> level.value(state.select(Ints.toArray(level.places()))))
                .toArray();
    }

    State stateOf(int[] vector) {
        int size = configuration.places().size();
        State whole = new State(index, new int[size], new long[size]);
        for (int level = 0; level < vector.length; level++) {
            List<Integer> places = layout.levels().get(level).places();
            State local = layout.levels().get(level).state(vector[level]);
            for (int place = 0; place < places.size(); place++) {
                whole.marking()[places.get(place)] = local.marking()[place];
                whole.clocks()[places.get(place)] = local.clocks()[place];
            }
        }
        return whole;
    }

    List<int[]> placesByLevel() {
        return layout.levels().stream()
                .map(level -> Ints.toArray(level.places()))
                .toList();
    }

    int[] declared() {
        return new int[layout.levels().size()];
    }
}
