package org.reachline.platform.failure;

/** Marks an exception that tells of a lost node, link or file, or of an order to stop. It is none of the {@link Defects}. */
public interface OrdinaryFault {}
