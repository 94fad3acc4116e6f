package org.reachline.explore.backward;

import com.google.common.collect.Iterables;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.reachline.model.State;
import org.reachline.states.symbolic.StateSets;

/** Draws some markings of a set, each as likely as any other of its share and the same in each run, and gives a state of each. */
final class StateSample {
    private final GraphPass.Ground ground;
    private final StateColumn set;
    private final int mostOfEach;
    private final SplittableRandom random = new SplittableRandom(0);
    private final Int2ObjectMap<Draw> draws = new Int2ObjectOpenHashMap<>();
    private final Draw others = new Draw(new long[0]);

    private static final class Draw {
        final long[] wanted;
        final IntList markings = new IntArrayList();
        int offered;

        Draw(long[] wanted) {
            this.wanted = wanted;
        }
    }

    StateSample(GraphPass.Ground ground, StateColumn set, Map<Integer, long[]> wanted, int mostOfEach) {
        this.ground = ground;
        this.set = set;
        this.mostOfEach = mostOfEach;
        wanted.forEach((configuration, clocks) -> draws.put((int) configuration, new Draw(clocks)));
    }

    void offer(int marking) {
        Draw draw = draws.getOrDefault(ground.markings().own.configurationOf(marking), others);
        int index = random.nextInt(++draw.offered);
        if (draw.markings.size() < mostOfEach) {
            draw.markings.add(marking);
        } else if (index < mostOfEach) {
            draw.markings.set(index, marking);
        }
    }

    List<State> states() {
        StateSets source = ground.graph().newSources(1);
        List<State> states = new ArrayList<>();
        for (Draw draw : Iterables.concat(draws.values(), List.of(others))) {
            for (int marking : draw.markings) {
                source.size = 0;
                source.add(ground.markings().own.cells(), marking * source.words, set.get(marking));
                states.add(ground.graph().pickUpTo(source, draw.wanted));
                if (states.size() == states.getLast().mostAtOnce(mostOfEach * (1 + draws.size()))) {
                    return states;
                }
            }
        }
        return states;
    }
}
