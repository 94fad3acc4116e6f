package org.reachline.proof.bottom;

import java.util.BitSet;
import org.reachline.model.TokenCondition;

/**
 * The claim that from each reachable state of a region of one mode, steps alone lead to a goal. Immutable.
 *
 * @param steps the goal is a step with one of these transitions
 * @param state or a state with this
 */
public record ReachClaim(TokenCondition from, BitSet steps, TokenCondition state) {}
