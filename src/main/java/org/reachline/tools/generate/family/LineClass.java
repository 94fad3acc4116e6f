package org.reachline.tools.generate.family;

import com.google.common.base.Ascii;

/** The three kinds of line that a night's figures are split by. */
public enum LineClass {
    /** Stations that meet only their neighbours. */
    LOOSE,
    /** Lines that share a vehicle, a table, a loop of pallets or one controller. */
    SHARED,
    /** Lines whose longest times are many times their shortest. */
    SLOW;

    /** Returns the name that options, files and manifests use. */
    public String label() {
        return Ascii.toLowerCase(name());
    }
}
