package org.reachline.generate;

import static com.google.common.base.Preconditions.checkArgument;

import org.reachline.generate.plant.LineClass;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.RouteShape;

/** What is fixed about a line before it is designed. */
public record LineBrief(String name, Pace pace, RouteShape layout, int modes) {
    /** The most configurations that switches with {@code keep} join in one cycle. */
    public static final int MOST_MODES = 5;

    public LineBrief {
        checkArgument(modes >= 1 && modes <= MOST_MODES, "a line has 1 to %s modes", MOST_MODES);
    }

    public LineClass lineClass() {
        if (layout != RouteShape.CHAIN) {
            return LineClass.SHARED;
        }
        return pace == Pace.LONG || pace == Pace.WINDOWS ? LineClass.SLOW : LineClass.LOOSE;
    }
}
