package org.reachline.compose.layout;

import java.util.List;

/** The levels of one configuration from the top down. There is at least one, and each place is on exactly one. */
public sealed interface Layout {
    /** The depth of recursion grows with the levels, and must fit a thread's default stack. */
    int MAX_LEVELS = 1_200;

    List<? extends Level> levels();

    Layout reversed();

    /** A level for each component. */
    record OfComponents(List<ComponentLevel> levels) implements Layout {
        @Override
        public Layout reversed() {
            return new OfComponents(levels.reversed());
        }
    }

    /** A level for each place of a net without time or events. */
    record OfPlaces(List<PlaceLevel> levels) implements Layout {
        @Override
        public Layout reversed() {
            return new OfPlaces(levels.reversed());
        }
    }
}
