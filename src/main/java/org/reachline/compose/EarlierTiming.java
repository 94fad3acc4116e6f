package org.reachline.compose;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntBinaryOperator;
import org.reachline.compose.diagram.Inclusion;
import org.reachline.compose.diagram.ValueMap;
import org.reachline.compose.layout.ComponentLevel;
import org.reachline.compose.layout.LevelLayout;
import org.reachline.compose.relation.ConfigurationRelations;
import org.reachline.model.Configuration;
import org.reachline.model.Transition;

/**
 * Tests whether what a configuration did under other intervals is still possible. A wider window mostly only adds behaviour, but not
 * always: a transition whose window had closed may now be due, or be forced into a step.
 */
final class EarlierTiming {
    private EarlierTiming() {}

    /** Whether each step and tick that some moments had with the earlier arcs of some transitions is one now too. */
    static boolean keepsAllMoves(
            SymbolicTask task,
            SymbolicConfiguration mode,
            Map<Integer, List<Transition.Take>> earlierTakes,
            int moments) {
        Configuration net = mode.configuration();
        List<Transition> transitions = new ArrayList<>(net.transitions());
        earlierTakes.forEach(
                (index, takes) -> transitions.set(index, transitions.get(index).withTakes(takes)));
        Configuration earlierNet = net.withTransitions(transitions);
        List<ComponentLevel> levels = ((LevelLayout.OfComponents) mode.layout()).levels();
        List<ComponentLevel> earlierLevels = levels.stream()
                .map(level -> level.in(earlierNet, task.model.rules()))
                .toList();
        ConfigurationRelations earlier = task.configuration(
                        mode.index(), earlierNet, new LevelLayout.OfComponents(earlierLevels))
                .dynamics();
        try (Inclusion inclusion =
                new Inclusion(task.forest, translation(levels, earlierLevels), translation(earlierLevels, levels))) {
            return inclusion.holds(moments, earlier.step(), mode.dynamics().step())
                    && (!earlier.timed()
                            || inclusion.holds(
                                    moments, earlier.tick(), mode.dynamics().tick()));
        }
    }

    /** Maps each value to that with the same tokens and clocks. */
    private static IntBinaryOperator translation(List<ComponentLevel> from, List<ComponentLevel> to) {
        List<ValueMap> byLevel = Streams.zip(from.stream(), to.stream(), (source, target) -> {
                    int[] locals = target.places().stream()
                            .mapToInt(source.places()::indexOf)
                            .toArray();
                    return new ValueMap(
                            value -> target.value(source.state(value).select(locals)));
                })
                .toList();
        return (level, value) -> byLevel.get(level).applyAsInt(value);
    }
}
