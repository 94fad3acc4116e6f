package org.reachline.model.language.text;

import org.reachline.model.Location;

/**
 * An inherited invariant or property that a configuration loses by removing an instance, although it also names one that stays.
 *
 * @param keyword {@code invariant} or {@code property}
 * @param location where that instance is removed
 */
public record DroppedInvariant(
        String configuration, String keyword, String invariant, String instance, Location location) {}
