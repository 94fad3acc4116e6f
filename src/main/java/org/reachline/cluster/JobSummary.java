package org.reachline.cluster;

import java.math.BigInteger;
import java.util.List;
import org.reachline.check.Status;
import org.reachline.task.Progress;

/**
 * One line of the list of jobs. Times count from the epoch.
 *
 * @param endedMillis is 0 until the job has ended
 * @param verdicts is empty unless the job is complete
 */
public record JobSummary(
        String job,
        String model,
        String owner,
        Status status,
        long submittedMillis,
        long endedMillis,
        Progress progress,
        List<Verdict> verdicts) {
    /** What was found in one configuration. {@code violated} also names the properties that fail there. */
    public record Verdict(String name, BigInteger states, boolean deadlock, List<String> violated) {}
}
