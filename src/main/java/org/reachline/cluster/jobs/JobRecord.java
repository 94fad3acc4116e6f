package org.reachline.cluster.jobs;

import java.util.Map;
import org.reachline.task.CheckOptions;

/**
 * A job as the catalog holds it.
 *
 * @param files the digest of each file, by its name
 */
public record JobRecord(
        String id,
        String key,
        String owner,
        String model,
        CheckOptions options,
        String main,
        Map<String, String> files,
        Map<String, String> links,
        long sequence,
        long submittedMillis) {}
