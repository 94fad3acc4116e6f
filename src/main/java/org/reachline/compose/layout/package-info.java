/**
 * Decides which parts of a task's configurations form the levels of its diagrams, and in which order.
 *
 * <p>Connected components lie close together, and those that start at rest lie above those that start busy
 * ({@code ComponentLayouts}). A <i>plain</i> net has no time, events, {@code or} in guards or concurrent firing. If it
 * is one module, or has one that is too large, it is split into its places instead ({@code PlaceLayouts}).
 */
package org.reachline.compose.layout;
