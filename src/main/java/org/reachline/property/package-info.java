/** Judges CTL, {@code live} and {@code leads to} once for all methods, by operations on sets of reachable states. */
package org.reachline.property;
