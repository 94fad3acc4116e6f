package org.reachline.cluster;

/**
 * What an unfinished job is doing.
 *
 * @param waitsFor in words for the user, such as "cores for configuration Auto"
 * @param openTasks those that it needs and that are not answered
 * @param searchedStates those that the searches of its open tasks have found. Compositions and proofs have none, and save their work in the store.
 * @param savedStates how many of those are in checkpoints
 * @param stalledSeconds for how long it has got no further than it had been before; 0 unless that is a minute or more. To wait its turn does not count.
 */
public record JobActivity(
        String waitsFor,
        int openTasks,
        int answeredTasks,
        long searchedStates,
        long savedStates,
        long stalledSeconds) {}
