package org.reachline.model.language.text;

import org.jspecify.annotations.Nullable;

/**
 * A line by which a model asks less of its own properties.
 *
 * @param line such as {@code fair gripper.grip} or {@code allow oven.done}, with the full path
 * @param configuration where it counts, or null if it stands at the top level and counts in all
 */
public record Assumption(String line, @Nullable String configuration) {
    /** Returns {@code fair}, {@code rare} or {@code allow}. */
    public String keyword() {
        return line.substring(0, line.indexOf(' '));
    }

    public boolean isWaiver() {
        return keyword().equals("allow");
    }

    public String path() {
        return line.substring(line.indexOf(' ') + 1);
    }
}
