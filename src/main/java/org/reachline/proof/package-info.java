/**
 * Proves requirements on slices of a model and on its stations' interfaces, without counting its states. {@link
 * org.reachline.proof.Ladder} is the way in.
 *
 * <p>Each kind of question climbs the same {@link org.reachline.proof.Rung}s: the stations that it reads, then their neighbours, then the
 * whole line on interfaces. A rung that does not prove it shows nothing, since a cover has runs that the model lacks.
 */
package org.reachline.proof;
