package org.reachline.generate.plant;

/** The parts of a module's text that may be present or absent. */
public enum Option {
    /** One more transition between existing places. */
    SHORTCUT,
    /** A fault and the way back from it. */
    RECOVERY,
    /** A gauge that runs beside a cell's spindle. */
    GAUGE,
    /** The gauge hangs on another output of the controller. */
    REWIRED,
    /** A slip that lets the line deadlock. */
    MISTAKE
}
