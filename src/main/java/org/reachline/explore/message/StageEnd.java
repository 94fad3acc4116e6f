package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.reachline.shard.RoundWork;

/**
 * Says that an owner has sent all that it has for the receiver in a round.
 *
 * @param mostWork the most that any owner it has heard of did in that round
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record StageEnd(int owner, int round, RoundWork mostWork) {}
