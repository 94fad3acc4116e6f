package org.reachline.proof.line;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.Configuration;

/**
 * A configuration as a part of its line. Transitions keep the configuration's indexes. Callers change nothing in it.
 *
 * @param stations those that it has
 * @param linePlaces for each of its places, the line's
 * @param tokens for each of the line's places, the declared tokens, and 0 if it lacks the place
 * @param stationOf for each transition, its station
 * @param transitionsOf for each of the line's stations, its transitions, in an order that is the same in all modes that have it
 * @param guards for each transition
 */
public record ModeOfLine(
        Configuration net,
        BitSet stations,
        int[] linePlaces,
        int[] tokens,
        int[] stationOf,
        List<List<Integer>> transitionsOf,
        List<LineCondition> guards) {}
