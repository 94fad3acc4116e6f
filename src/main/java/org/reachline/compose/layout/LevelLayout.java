package org.reachline.compose.layout;

import java.util.List;
import org.reachline.model.Instance;

/** The levels of one configuration from the top down. There is at least one, and each place is on exactly one. */
public sealed interface LevelLayout {
    /** Each level takes up to a kilobyte of the composing thread's stack. */
    int MAX_LEVELS = 5_000;

    /** Hears of each instance that becomes a level, and whether its space had to be built. */
    interface Observer {
        void used(Instance instance, boolean built);
    }

    List<? extends Level> levels();

    /** A level for each component. */
    record OfComponents(List<ComponentLevel> levels) implements LevelLayout {}

    /** Levels of places, for a net without time or events, with those of its transitions that may fire. */
    record OfPlaces(List<PlaceLevel> levels, List<PlaceTransition> transitions) implements LevelLayout {
        OfPlaces reversed() {
            return new OfPlaces(levels.reversed(), transitions);
        }
    }
}
