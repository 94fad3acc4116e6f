package org.reachline.explore.backward;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.reachline.model.State;
import org.reachline.states.symbolic.StateSets;

/** Draws some markings of a set, each as likely as any other and the same in each run, and gives a state of each. */
final class StateSample {
    private final GraphPass.Ground ground;
    private final StateColumn set;
    private final int most;
    private final SplittableRandom random = new SplittableRandom(0);
    private final IntList drawn = new IntArrayList();
    private int offered;

    StateSample(GraphPass.Ground ground, StateColumn set, int most) {
        this.ground = ground;
        this.set = set;
        this.most = most;
    }

    void offer(int marking) {

        int index = random.nextInt(++offered);
        if (drawn.size() < most) {
            drawn.add(marking);
        } else if (index < most) {
            drawn.set(index, marking);
        }
    }

    List<State> states() {
        MarkingGraph markings = ground.markings();
        StateSets source = ground.graph().newSources(1);
        List<State> states = new ArrayList<>();
        for (int marking : drawn) {
            source.size = 0;
            source.add(markings.own.cells(), marking * source.words, set.get(marking));
            states.add(ground.graph().pick(source, 0, source.sets[0], _ -> true));
            if (states.size() == states.getLast().mostAtOnce(most)) {
                break;
            }
        }
        return states;
    }
}
