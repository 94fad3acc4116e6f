package org.reachline.compose.layout;

import java.util.List;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.space.Spaces;

/** The levels of one configuration from the top down. There is at least one, and each place is on exactly one. */
public sealed interface LevelLayout {
    /** Each level takes up to a kilobyte of the composing thread's stack. */
    int MAX_LEVELS = 5_000;

    /** Returns a layout for each configuration: by places for a plain net without small modules, else by components. */
    static List<LevelLayout> of(Model model, Spaces spaces, Grain grain, Meter meter, Observer observer) {
        boolean plain = PlaceLayouts.suit(model);
        List<Instance> instances = model.configurations().getFirst().instances();
        if (!plain || instances.size() > 1 || !instances.getFirst().children().isEmpty()) {
            ComponentLayouts components = new ComponentLayouts(model, spaces, grain, meter);
            if (!plain || components.allComplete()) {
                return components.layouts(observer);
            }
        }
        return List.of(PlaceLayouts.of(model, meter));
    }

    /** Hears of each instance that becomes a level, and whether its space had to be built. */
    interface Observer {
        void used(Instance instance, boolean built);
    }

    List<? extends Level> levels();

    LevelLayout reversed();

    /** A level for each component. */
    record OfComponents(List<ComponentLevel> levels) implements LevelLayout {
        @Override
        public LevelLayout reversed() {
            return new OfComponents(levels.reversed());
        }
    }

    /** A level for each place of a net without time or events. */
    record OfPlaces(List<PlaceLevel> levels) implements LevelLayout {
        @Override
        public LevelLayout reversed() {
            return new OfPlaces(levels.reversed());
        }
    }
}
