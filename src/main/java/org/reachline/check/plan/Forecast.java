package org.reachline.check.plan;

/**
 * What happened to the latest similar task. It steers scheduling and never an answer.
 *
 * @param composed whether composition answered it
 * @param outclassed whether composition lost although it was given about as much time as exploring takes
 * @param millis the wall time that it took
 * @param cpuMillis the processor time that it took
 * @param usefulCores how many cores it could use
 */
public record Forecast(
        long states, boolean composed, boolean outclassed, long millis, long cpuMillis, int usefulCores) {}
