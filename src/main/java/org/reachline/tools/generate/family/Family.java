package org.reachline.tools.generate.family;

import com.google.common.base.Ascii;
import java.util.Arrays;
import java.util.List;
import org.reachline.tools.generate.line.Draws;
import org.reachline.tools.generate.line.Line;
import org.reachline.tools.generate.line.LineBuilder;

/** A kind of production line, which comes in any size. */
public enum Family {
    TRANSFER(LineClass.LOOSE, TransferLine::design),
    FIFO(LineClass.LOOSE, MixedModelLine::design),
    PRESS(LineClass.LOOSE, PressLine::design),
    BONDING(LineClass.LOOSE, BondingLine::design),
    CHANGEOVER(LineClass.LOOSE, ChangeoverLine::design),
    PALLETS(LineClass.SHARED, PalletLoop::design),
    AGV(LineClass.SHARED, VehicleShop::design),
    ROTARY(LineClass.SHARED, RotaryTable::design),
    SAFETY(LineClass.SHARED, GuardedCells::design),
    SUPERVISOR(LineClass.SHARED, SupervisedMachines::design),
    PLATING(LineClass.SHARED, PlatingLine::design),
    PLC(LineClass.SLOW, PneumaticLine::design),
    BOTTLING(LineClass.SLOW, BottlingLine::design),
    FURNACE(LineClass.SLOW, FurnaceLine::design);

    /** The seed of the durations with which the families' sizes were counted. */
    public static final long COUNTED_SEED = 1;

    private final LineClass lineClass;

    @SuppressWarnings("ImmutableEnumChecker") // Each is a static method.
    private final Design design;

    private interface Design {
        Line apply(LineBuilder line, int units, int pace);
    }

    Family(LineClass lineClass, Design design) {
        this.lineClass = lineClass;
        this.design = design;
    }

    public static List<Family> of(LineClass lineClass) {
        return Arrays.stream(values())
                .filter(family -> family.lineClass == lineClass)
                .toList();
    }

    public LineClass lineClass() {
        return lineClass;
    }

    /** Returns the name that options and manifests use. */
    public String label() {
        return Ascii.toLowerCase(name());
    }

    /** Designs a line of about so many states. The estimate is best for {@link #COUNTED_SEED}. */
    public Line design(String name, double states, long seed) {
        return design(name, CountedSize.dimensionsFor(this, states), seed);
    }

    Line design(String name, Dimensions dimensions, long seed) {
        return design.apply(new LineBuilder(name, Draws.seeded(seed)), dimensions.units(), dimensions.pace());
    }
}
