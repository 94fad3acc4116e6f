package org.reachline.model.language.diagnostic;

import java.util.Locale;
import org.reachline.model.Location;

/** The largest input that is read. Together these bound the time, memory and stack that any file can cost. */
public enum Limit {
    FILES(4_096, "files in one model"),
    STORED_BYTES(64 << 20, "bytes in the files of one model"),
    TEXT_BYTES(8 << 20, "bytes of .tnces text in one model"),
    XML_BYTES(256 << 20, "bytes of unpacked PNML"),
    BLOCK_BYTES(32 << 20, "bytes in one unpacked file of IEC 61499"),
    XML_NODE(1 << 20, "characters of labels in one PNML place, transition or arc, or of one note in a formula file"),
    NAME_LENGTH(1_000, "characters in a name, number or string"),
    NESTING(100, "levels of nesting"),
    EXPANSION(4_000_000, "words and signs that loops, arrays and named conditions are written out to"),
    INSTANCES(100_000, "instances in one configuration"),
    /**
     * Counts, over all configurations: instances, places, transitions, arcs, ports, drivers, terms (those of a condition
     * signal once for each reader), the places that a switch keeps or whose restart is judged, and one more for each 100
     * characters of a name. In a formula file it counts operators, places, and transitions with the arcs that they need.
     */
    ELEMENTS(2_000_000, "elements (places, transitions, arcs, signals, terms) in the flattened model");

    private final int maximum;
    private final String unit;

    Limit(int maximum, String unit) {
        this.maximum = maximum;
        this.unit = unit;
    }

    public int maximum() {
        return maximum;
    }

    /** Throws {@link ModelException} if an amount is past this limit. */
    public void check(long amount, Location location) {
        if (amount > maximum) {
            throw new ModelException(location, String.format(Locale.ROOT, "past the limit of %,d %s", maximum, unit));
        }
    }

    public void check(long amount, String file) {
        check(amount, new Location(file, 0, 0));
    }
}
