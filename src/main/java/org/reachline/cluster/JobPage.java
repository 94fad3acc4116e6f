package org.reachline.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first jobs that a query selects.
 *
 * @param next where the following page starts, or null if there is none
 */
public record JobPage(List<JobSummary> jobs, @Nullable Long next) {}
