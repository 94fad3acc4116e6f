package org.reachline.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a declaration stands in a source file. Lines and columns start at 1.
 *
 * @param indices the values of the loops around it, such as {@code k = 2}, if there are any. They serve only the message of
 *     a mistake, so they are neither stored nor compared.
 */
public record Location(
        String file,
        int line,
        int column,
        @JsonIgnore @Nullable String indices) {
    /** For declarations that have no source, such as those of a canonical form. */
    public static final Location NONE = new Location("", 0, 0);

    /** Stands for the file of the modules that {@code import standard} offers. */
    public static final String STANDARD_LIBRARY = "<standard>";

    public Location(String file, int line, int column) {
        this(file, line, column, null);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Location that
                && line == that.line
                && column == that.column
                && Objects.equals(file, that.file);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * Objects.hashCode(file) + line) + column;
    }

    @Override
    public String toString() {
        return file + ":" + line + ":" + column;
    }
}
