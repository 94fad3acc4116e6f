package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.reachline.shard.RoundWork;

/**
 * Says that an owner has finished a round.
 *
 * @param lastAdmission the latest round that is known to have admitted markings that were never expanded
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record RoundEnd(int owner, int round, int lastAdmission, RoundWork work) {}
