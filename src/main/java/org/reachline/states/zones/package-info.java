/**
 * Sets of clock values as unions of <i>zones</i>, whose cost does not depend on the unit of time. It knows nothing of nets.
 *
 * <p>A {@link org.reachline.states.zones.Zone} is the integer points of a closed matrix of bounds on clock differences, also known as a
 * difference-bound matrix. A {@link org.reachline.states.zones.ZoneUnion} collects zones, and merges them where that is exact.
 * A {@link org.reachline.states.zones.ZoneForm} says how clocks lie in the matrix, which differs beside an exact scan cycle. {@link org.reachline.states.zones.Waiting} lets time pass up to
 * {@link org.reachline.states.zones.Deadlines}, and a {@link org.reachline.states.zones.RowMap} pins the clocks that have passed their stops. Nothing is ever extrapolated, so a
 * {@link org.reachline.states.zones.PointCounter} gives exact counts.
 */
package org.reachline.states.zones;
