package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.check.Counterexample;
import org.reachline.check.PropertyResult;
import org.reachline.model.language.text.RequiredEvent;
import org.reachline.model.task.Goal;

/**
 * The traces and values that a count has replayed and worded. It decides nothing: a result takes from it only what the board confirms.
 *
 * @param properties by their indexes
 * @param fairPathSites the verdicts of {@link FairPathSites}
 * @param losses the failures of {@code no_event_lost}, nearest first, which are those of the {@code lostEvents}
 * @param room is what all these traces have taken
 */
record CountEvidence(
        Map<Goal, Counterexample> found,
        Map<Integer, PropertyResult> properties,
        List<PropertyResult> fairPathSites,
        Set<RequiredEvent> lostEvents,
        List<PropertyResult> losses,
        TraceRoom room) {
    static CountEvidence ofGoals(Map<Goal, Counterexample> found) {
        return new CountEvidence(found, Map.of(), List.of(), Set.of(), List.of(), new TraceRoom());
    }
}
