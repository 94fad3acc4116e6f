package org.reachline.compose.layout;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.semantics.space.Spaces;

/**
 * The ways to lay out one task: by places for a plain net without small modules, else by components. They are numbered
 * from 0, which is the best guess. Those past 1 show only once one has been built. Not thread-safe.
 */
public final class TaskLayouts {
    /**
     * The layout of components by their longest waits, with the longest on top. It suits a plant in which all parts meet at shared
     * resources, such as vehicles that serve machines: there the signals give no order, and the clocks decide.
     */
    public static final int SLOWEST_FIRST = 2;

    /**
     * This layout and the next have the <em>hub</em> on top: the component with the most signals, such as a safety relay. The others
     * follow either way up, and free-running clocks come last.
     */
    public static final int HUB_ON_TOP = 3;

    private final Model model;
    private final Spaces spaces;
    private final Grain grain;
    private @Nullable PlaceLayouts places;
    private @Nullable ComponentLayouts components;

    public TaskLayouts(Model model, Spaces spaces, Grain grain) {
        this.model = model;
        this.spaces = spaces;
        this.grain = grain;
    }

    public boolean byPlaces() {
        return places != null;
    }

    /** From now on, free-running clocks come last wherever a component is lifted to the top. Call it once a layout has been built. */
    public void putClocksLast() {
        if (components != null) {
            components.putClocksLast();
        }
    }

    public boolean has(int number) {
        return components != null ? components.has(number) : number < 2 || (places != null && places.has(number / 2));
    }

    /** Returns new levels for each configuration, in one of the ways that this {@link #has}. */
    public List<LevelLayout> build(int number, Meter meter, LevelLayout.Observer observer) {
        if (places == null && components == null) {
            chooseKind(meter);
        }
        if (components != null) {
            return components.layouts(number, meter, observer);
        }
        LevelLayout.OfPlaces layout = requireNonNull(places).layout(number / 2, meter);
        return List.of(number % 2 == 0 ? layout : layout.reversed());
    }

    private void chooseKind(Meter meter) {
        boolean plain = PlaceLayouts.suit(model);
        List<Instance> instances = model.configurations().getFirst().instances();
        if (!plain || instances.size() > 1 || !instances.getFirst().children().isEmpty()) {
            ComponentLayouts candidate = new ComponentLayouts(model, spaces, grain, meter);
            if (!plain || candidate.allComplete()) {
                components = candidate;
                return;
            }
        }
        places = new PlaceLayouts(model, meter);
    }
}
