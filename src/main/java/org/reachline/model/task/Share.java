package org.reachline.model.task;

import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One configuration's part of a fully explored task.
 *
 * @param edges null where composition cannot give them
 * @param neverFired the transitions that are in no step, ascending; empty where the engine cannot tell
 * @param switchOnly whether a state was seen that only a switch can leave, and in which no urgent one is open
 */
public record Share(BigInteger states, @Nullable BigInteger edges, List<Integer> neverFired, boolean switchOnly) {}
