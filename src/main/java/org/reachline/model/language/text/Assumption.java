package org.reachline.model.language.text;

import org.jspecify.annotations.Nullable;

/**
 * A line by which a model asks less of its own properties.
 *
 * @param line such as {@code fair gripper.grip} or {@code allow oven.done}, with the full path
 * @param configuration where it counts, or null if it stands at the top level and counts in all
 */
public record Assumption(String line, @Nullable String configuration) {}
