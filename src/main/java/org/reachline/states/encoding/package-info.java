/**
 * Packs the states of a task and computes their successors, in the way that suits the task best.
 *
 * <p>A place/transition net is packed as bit fields ({@code field}). Places that share one token share a field, and
 * those that follow from an invariant are left out ({@code structure}). Tables give the enabled transitions, and firing
 * adds a constant.
 *
 * <p>A model with signals or several configurations is packed as the numbers of its parts' local states ({@code part}).
 * Any other, and any that a short {@code probe} exhausts, has bit fields that are unpacked for each step, which is
 * several times slower.
 *
 * <p>No packing loses a state. If a place outgrows its guessed width, the search starts again with a wider one.
 */
package org.reachline.states.encoding;
