package org.reachline.check.local;

import org.reachline.explore.Exploration;
import org.reachline.task.CheckOptions;

/** Explores a task on some of this machine's threads, from its last checkpoint if it has one. */
@FunctionalInterface
interface LocalEngine {
    Exploration start(byte[] task, CheckOptions options, int threads);
}
