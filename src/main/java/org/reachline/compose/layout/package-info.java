/** Decides which parts of a task's configurations form the levels of its diagrams, and in which order. */
package org.reachline.compose.layout;
