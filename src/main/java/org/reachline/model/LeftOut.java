package org.reachline.model;

import java.util.List;

/**
 * What a check with {@code --only} has not judged. It passes none of this.
 *
 * @param only the names that were given
 * @param configurations those in which nothing is judged
 * @param requirements the invariants, properties and required inputs of the other configurations that are not judged, and the
 *     built-in properties. One that is judged in some of them is named with each configuration where it is not.
 * @param deadlocks the configurations in which a deadlock is no finding, though the model does not allow it
 */
public record LeftOut(
        List<String> only, List<String> configurations, List<String> requirements, List<String> deadlocks) {}
