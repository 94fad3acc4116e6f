package org.reachline.explore.message;

/** A message for the party with one {@link SearchParty} of one attempt. The attempt fences it off from every other. */
public record Envelope(String run, long attempt, int to, SearchMessage message) {}
