package org.reachline.cluster.protocol;

import java.util.List;
import java.util.Map;
import org.reachline.check.Result;
import org.reachline.model.task.Progress;

/**
 * What has become of some jobs.
 *
 * @param ended the durable {@link Result} of each job that has ended, as many as fit; the others are not mentioned
 * @param progress of the jobs that are running, if it was asked for
 */
public record JobUpdates(Map<String, Packed> ended, List<String> unknown, Map<String, Progress> progress) {
    /** The most jobs that one request may ask about. */
    public static final int MAX_JOBS = 4_096;
}
