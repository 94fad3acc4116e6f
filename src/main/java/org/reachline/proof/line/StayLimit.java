package org.reachline.proof.line;

import java.util.Map;

/**
 * A lemma on how long a condition can last. A <i>stay</i> lasts while the condition holds, and while no excuse does if the lemma needs that.
 * Some switches carry it over. At any other a new one begins, which counts as a first one, as does one from the start of the line.
 *
 * @param all by mode, the greatest age that a stay has there. A mode without an entry has no stays.
 * @param later the same for those that are not first ones. A line takes longer to fill than to deliver its next part.
 */
public record StayLimit(
        LineCondition condition, boolean needsExcuse, Map<Integer, Integer> all, Map<Integer, Integer> later) {}
