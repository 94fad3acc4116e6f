package org.reachline.proof.bottom;

import java.util.List;
import org.reachline.model.TokenCondition;

/**
 * A mode with what holds in all its reachable states. Callers change nothing in it, once its pairs are closed.
 *
 * @param limits the most tokens of each place
 * @param kept the required events that it is taken never to lose
 * @param idle the transitions that never fire
 */
record KnownMode(
        Net net,
        int[] limits,
        List<TokenCondition> lemmas,
        List<FlatMode.Handshake> kept,
        List<Integer> idle,
        Pairs pairs) {}
