package org.reachline.model.task;

/** The processor time that a similar task took, and the cores that it could use. This task may differ a hundredfold. */
public record Estimate(long cpuMillis, int usefulCores) {
    public static final Estimate UNKNOWN = new Estimate(0, 1);
}
