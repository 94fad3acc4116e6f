package org.reachline.generate.plant;

/** What the timers that are written into a module stand for. A station's cycle time is a parameter instead. */
public enum Delay {
    HANDLING,
    CHECKING,
    RECOVERY
}
