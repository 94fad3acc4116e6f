package org.reachline.model.task;

import java.util.List;

/**
 * What is known of a model while its check goes on. All of it is final, and each finding has been replayed.
 *
 * @param passed how many verdicts are known to be passes
 * @param open how many are still needed
 * @param holding the first few requirements that hold in all configurations that have them, by name
 * @param findings the first few failures, named as the result will name them
 */
public record VerdictsSoFar(int passed, int failed, int open, List<String> holding, List<String> findings) {}
