package org.reachline.compose.layout;

/**
 * How large a component may be alone.
 *
 * @param maxCompositeStates a composite instance with more states is split into its children
 * @param maxBasicStates a basic instance with more states gets its space built on demand
 */
public record Grain(int maxCompositeStates, int maxBasicStates) {}
