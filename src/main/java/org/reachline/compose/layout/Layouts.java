package org.reachline.compose.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.space.Spaces;

/**
 * The ways to lay out one task: by places for a plain net without small modules, else by components. They are numbered
 * from 0, and each odd one is the one before it upside down. Those past 1 show only once one has been built. Not thread-safe.
 */
public final class Layouts {
    private final Model model;
    private final Spaces spaces;
    private final Grain grain;
    private @Nullable PlaceLayouts places;

    public Layouts(Model model, Spaces spaces, Grain grain) {
        this.model = model;
        this.spaces = spaces;
        this.grain = grain;
    }

    public boolean byPlaces() {
        return places != null;
    }

    public boolean has(int number) {
        return number < 2 || (places != null && places.has(number / 2));
    }

    /** Returns new levels for each configuration, in one of the ways that this {@link #has}. */
    public List<LevelLayout> build(int number, Meter meter, LevelLayout.Observer observer) {
        List<LevelLayout> layouts = upright(number / 2, meter, observer);
        return number % 2 == 0
                ? layouts
                : layouts.stream().map(LevelLayout::reversed).toList();
    }

    private List<LevelLayout> upright(int order, Meter meter, LevelLayout.Observer observer) {
        if (places == null) {
            boolean plain = PlaceLayouts.suit(model);
            List<Instance> instances = model.configurations().getFirst().instances();
            if (!plain
                    || instances.size() > 1
                    || !instances.getFirst().children().isEmpty()) {
                ComponentLayouts components = new ComponentLayouts(model, spaces, grain, meter);
                if (!plain || components.allComplete()) {
                    return components.layouts(observer);
                }
            }
            places = new PlaceLayouts(model, meter);
        }
        return List.of(places.layout(order, meter));
    }
}
