package org.reachline.check.plan;

/**
 * What a similar task took. It steers the planner and the scheduler, and never an answer.
 *
 * @param composed whether composition answered it
 * @param cpuMillis the processor time that the method that answered it takes on one core
 * @param usefulCores how many cores that method could use
 */
public record Forecast(boolean composed, long cpuMillis, int usefulCores) {}
