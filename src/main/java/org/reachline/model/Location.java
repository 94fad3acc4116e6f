package org.reachline.model;

/** Where a declaration stands in a source file. Lines and columns start at 1. */
public record Location(String file, int line, int column) {
    /** For declarations that have no source, such as those of a canonical form. */
    public static final Location NONE = new Location("", 0, 0);

    @Override
    public String toString() {
        return file + ":" + line + ":" + column;
    }
}
