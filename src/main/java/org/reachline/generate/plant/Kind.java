package org.reachline.generate.plant;

/** What a module does. Each kind has one text template. */
public enum Kind {
    FEEDER,
    PACKER,
    CONVEYOR,
    BUFFER,
    MACHINE,
    TESTER,
    CELL,
    GUARDED,
    AXIS,
    TOOL,
    ROBOT,
    FURNACE,
    PALLET_GATE;

    /** Tells whether this holds one part at a time and can stand in for any other such kind. */
    public boolean isStation() {
        return this == CONVEYOR || this == MACHINE || this == TESTER || isComposite();
    }

    /** Tells whether this is made of instances, with a controller named {@code ctl}. */
    public boolean isComposite() {
        return this == CELL || this == GUARDED;
    }

    /** Tells whether the parameter is a number of parts, not a cycle time. */
    public boolean countsParts() {
        return this == BUFFER || this == PALLET_GATE;
    }
}
