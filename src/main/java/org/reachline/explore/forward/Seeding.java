package org.reachline.explore.forward;

import java.util.List;
import org.reachline.model.State;
import org.reachline.states.symbolic.marking.Regions;

/**
 * What gives a search {@link org.reachline.explore.shard.Stretches}.
 *
 * @param seeds a state near the beginning of some groups, in their order. They are reachable, so they change no result.
 * @param regions what groups the markings, in place of their timed places
 */
record Seeding(List<State> seeds, Regions regions, int usefulOwners) {}
