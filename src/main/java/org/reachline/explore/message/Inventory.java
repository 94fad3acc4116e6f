package org.reachline.explore.message;

import java.util.Set;

/** The names of a run's files on one node, and whether that node is being stopped. */
public record Inventory(Set<String> names, boolean leaving) {}
