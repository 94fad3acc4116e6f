package org.reachline.property;

import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import org.reachline.model.Model;
import org.reachline.model.State;

/** Sets that give what {@link ModuleProofs} need. */
public interface SampledSets extends ReachableSets {
    /** See {@link #smallWork}. */
    int WORK_PER_STATE = 4;

    /** Whether no path takes steps for ever in no time, and none is left with nothing but switches. False if it cannot tell. */
    boolean timeGoesOn(Model model);

    /** Returns about so many varied states of a set, or fewer. Their clocks tend to be low. */
    default List<State> sample(int set, int most) {
        return sample(set, Map.of(), most);
    }

    /** Does the same, with an equal share for each of some configurations, and with the highest clock of each place that is hoped for there. */
    List<State> sample(int set, Map<Integer, long[]> wanted, int most);

    /** Returns an amount of the interpreter's work that takes far less time than a search of these sets, which takes 30 units or more for a state. */
    default BigInteger smallWork() {
        return count(ALL).multiply(BigInteger.valueOf(WORK_PER_STATE));
    }
}
