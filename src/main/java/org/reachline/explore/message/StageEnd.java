package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Says that an owner has sent all that it has for the receiver in a round.
 *
 * @param summary that of all the owners that it has heard of in that round
 * @param endedHolds how often it had been told to hold when it was last told to go on
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record StageEnd(int owner, RoundSummary summary, int endedHolds) {}
