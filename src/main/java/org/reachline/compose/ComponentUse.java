package org.reachline.compose;

/** Tells that a composition needed the space of this instance, and whether it had to be built or was found stored. */
public record ComponentUse(String instance, boolean built) {}
