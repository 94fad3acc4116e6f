package org.reachline.check.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.reachline.check.Counterexample;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.ReactionNames;
import org.reachline.model.State;

/**
 * A state on a counterexample's path, and how it was reached.
 *
 * @param number is 0 for the initial state, which has neither an entry nor a state before it
 * @param time is the sum of the waits so far
 */
public record Step(
        int number,
        long time,
        Counterexample.@Nullable Entry entry,
        @Nullable State before,
        State after) {
    /** A place whose tokens differ after a step. */
    public record Change(String place, int before, int after) {}

    /** Compares places by name, so a place that a switch adds or removes counts as empty on the other side. */
    public List<Change> changes(Model model) {
        Map<String, Integer> left = before == null ? new LinkedHashMap<>() : marked(model, before);
        Map<String, Integer> entered = marked(model, after);
        List<Change> changes = new ArrayList<>();
        left.forEach((place, tokens) -> changes.add(new Change(place, tokens, entered.getOrDefault(place, 0))));
        entered.keySet().removeAll(left.keySet());
        entered.forEach((place, tokens) -> changes.add(new Change(place, 0, tokens)));
        changes.removeIf(change -> change.before() == change.after());
        return changes;
    }

    /** Returns the transitions fired, or the switch taken. */
    public String action() {
        return action(entry);
    }

    static String action(Counterexample.@Nullable Entry entry) {
        if (entry == null) {
            return "(start)";
        }
        return entry.fire() == null ? "switch " + entry.switchName() : String.join(", ", entry.fire());
    }

    private static Map<String, Integer> marked(Model model, State state) {
        List<Place> places = model.configurations().get(state.configuration()).places();
        Map<String, Integer> marked = new LinkedHashMap<>();
        for (int place = 0; place < places.size(); place++) {
            if (state.marking()[place] > 0
                    && !ReactionNames.isGenerated(places.get(place).name())) {
                marked.put(places.get(place).name(), state.marking()[place]);
            }
        }
        return marked;
    }
}
