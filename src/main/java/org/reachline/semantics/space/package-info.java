/**
 * Component spaces: the local states and moves of a few module instances under any environment.
 *
 * <p>Drivers form no cycle and tests read the old marking, so a set of transitions is a step exactly when each
 * component's part of it is a local move whose guard holds. A {@link org.reachline.semantics.space.Component} is cut out of a
 * configuration, {@link org.reachline.semantics.space.Spaces} finds or builds its complete space, and {@link
 * org.reachline.semantics.space.GrowingSpace} serves where no complete space exists.
 */
package org.reachline.semantics.space;
