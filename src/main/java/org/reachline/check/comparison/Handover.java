package org.reachline.check.comparison;

import com.google.common.hash.HashCode;
import java.util.Map;
import java.util.Set;

/**
 * Where urgent switches take what one obligation of one configuration watches.
 *
 * @param probes what it would ask of the configurations that it does not bind, by keys that are equal between models
 * @param unprobed the digests of what is handed to those in which it cannot be asked
 */
record Handover(Reach reach, Map<HashCode, ClaimProbe> probes, Set<HashCode> unprobed) {
    /**
     * @param instances those that the obligation watches
     * @param watched its own configuration, and those on the way in which it goes on
     * @param unwatched the others on the way
     */
    record Reach(Set<String> instances, Set<Integer> watched, Set<Integer> unwatched) {}
}
