package org.reachline.explore.message;

/** A message for one worker, or the coordinator, of one attempt. The attempt fences it off from every other. */
public record Envelope(String run, long attempt, int to, Message message) {
    public static final int COORDINATOR = -1;
}
