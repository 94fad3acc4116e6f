/**
 * Judges CTL, {@code live} and {@code leads to} once for all methods, by operations on sets of reachable states.
 *
 * <p>Each method implements {@code ReachableSets}, and the code here blocks on that. A {@code leads to} is tried in
 * three ways, the cheapest first: {@code ModuleProofs} on the few modules that it reads, {@code BoundedWaits} on the
 * markings between its trigger and its response, and {@code Avoidance}, which seeks the paths that never respond.
 *
 * <p>Fairness is looked at only if a property fails without it, since each fair transition takes two searches a round.
 */
package org.reachline.property;
