package org.reachline.explore.message;

/** A message for the party with one {@link Seat} of one attempt. The attempt fences it off from every other. */
public record Envelope(String run, long attempt, int to, Message message) {}
