/**
 * Component spaces: the local states and moves of a few module instances under any environment.
 *
 * <p>Drivers form no cycle and tests read the old marking, so a set of transitions is a step exactly when each
 * component's part of it is a local move whose guard holds. A {@link org.reachline.semantics.space.Component} is cut out of a
 * configuration, {@link org.reachline.semantics.space.Spaces} finds or builds its complete space, and {@link
 * org.reachline.semantics.space.GrowingSpace} serves where no complete space exists.
 *
 * <p>A space is stored under its component's canonical form, which has no names, order or wiring. So equal instances
 * share one across configurations, revisions and nodes. Tests of places whose tokens never change are decided first, so
 * a module has a space for each setting of the constant flags that it reads.
 */
package org.reachline.semantics.space;
