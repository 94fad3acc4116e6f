package org.reachline.proof.bottom;

import java.util.BitSet;
import org.reachline.model.TokenCondition;

/**
 * A switch between two {@link FlatMode}s, by their indexes.
 *
 * @param guard holds wherever it is open
 */
public record FlatSwitch(int source, int target, TokenCondition guard, BitSet kept) {}
