package org.reachline.cluster.process;

import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster.
 *
 * @param pid is null if it is down
 * @param data its folder
 */
public record NodeProcess(String name, @Nullable Long pid, String data, boolean catalog) {}
