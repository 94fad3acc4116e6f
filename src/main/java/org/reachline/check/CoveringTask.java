package org.reachline.check;

import java.util.List;
import org.reachline.model.canonical.CanonicalTask;

/**
 * One of the tasks that together hold each state of a model once.
 *
 * @param configurations the model's index of each configuration of the original task
 */
public record CoveringTask(CanonicalTask canonical, List<Integer> configurations) {}
