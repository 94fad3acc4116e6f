/**
 * Proves that a goal can be reached from every state of a mode, without a search of states.
 *
 * <p>From each state of a finite graph, some path leads into a <i>bottom component</i>: a set of states that all reach each other, and that no
 * edge leaves. So a goal can always be reached if each bottom component has it. Such a component is tightly bound. What can fire in it does fire,
 * and whatever gains tokens in it loses them again. {@link org.reachline.proof.bottom.BottomSearch} gives these rules to a SAT solver, which shows
 * that no component without the goal keeps them all.
 *
 * <p>The rules speak of places and transitions, so neither the length of a line nor its division into stations matters. Nothing here can show
 * that a model fails. {@code journal/bottom-components.md} has the design's history.
 */
package org.reachline.proof.bottom;
