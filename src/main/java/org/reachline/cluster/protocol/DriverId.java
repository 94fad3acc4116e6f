package org.reachline.cluster.protocol;

/**
 * Names one of the drivers that a job has in turn. A node may be given the same job again while messages about its earlier driver are
 * still on their way, so the job's id alone would not do.
 *
 * @param number is unique over all leads
 */
public record DriverId(String job, long number) {}
