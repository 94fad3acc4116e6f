package org.reachline.check.report;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.ReactionNames;
import org.reachline.model.State;

/** Writes states for people. */
public final class Markings {
    private Markings() {}

    /** Lists the marked places, as {@code 2*buffer.part@3} for two tokens and a clock at 3. */
    public static List<String> describe(Model model, State state) {
        return describe(model, state, InstanceFilter.ALL);
    }

    public static List<String> describe(Model model, State state, InstanceFilter filter) {
        List<Place> places = model.configurations().get(state.configuration()).places();
        List<String> marked = new ArrayList<>();
        for (int place = 0; place < places.size(); place++) {
            if (state.marking()[place] > 0
                    && !ReactionNames.isGenerated(places.get(place).name())
                    && filter.test(places.get(place).name())) {
                long clock = state.clocks()[place];
                marked.add(tokens(state.marking()[place], places.get(place).name())
                        + (clock > 0 ? "@" + model.time(clock) : ""));
            }
        }
        return marked;
    }

    /** Writes a change as {@code +place} or {@code -2*place}. */
    public static String describe(Step.Change change) {
        int gain = change.after() - change.before();
        return (gain > 0 ? "+" : "-") + tokens(Math.abs(gain), change.place());
    }

    private static String tokens(int count, String place) {
        return count == 1 ? place : count + "*" + place;
    }
}
