package org.reachline.states.encoding.part;

import java.util.List;
import java.util.Map;

/**
 * A task cut into parts.
 *
 * @param parts those of each configuration
 * @param kept for the index of each switch inside the task, the parts that it keeps
 */
record Assembly(List<List<Part>> parts, Map<Integer, List<Kept>> kept) {
    /** A part's index in the source and in the target, and the target's number of each of the source's states. */
    record Kept(int source, int target, char[] numbers) {}
}
