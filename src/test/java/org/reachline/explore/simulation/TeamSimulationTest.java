package org.reachline.explore.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.reachline.explore.shard.MemoryShards;
import org.reachline.explore.shard.StateSpace;
import org.reachline.testing.Outcomes;

/** Takes searches with teams through the faults of a {@link SearchSimulation}. A seed fixes the model and the nodes, but not the threads' timing. */
class TeamSimulationTest {
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 60);

    @Test
    void everyAnswerOfATeamIsRightWhateverFails() {
        Multiset<String> askedOfTeams = HashMultiset.create();
        for (long seed = 0; seed < SEEDS; seed++) {
            SearchSimulation world =
                    new SearchSimulation(seed, SmallLines.task(seed), 0, 1 + (int) (seed % 12), false, seed % 7 < 3);
            world.threadsOfNodes = 4;
            world.space = world.space.around(watched(world.space.real(), askedOfTeams));

            world.run();

            assertThat(world.breaches).as("seed %d", seed).isEmpty();
            assertThat(world.answers)
                    .as("seed %d", seed)
                    .isNotEmpty()
                    .allSatisfy(answer -> Outcomes.assertRight(world.space.task(), answer));
        }
        assertThat(askedOfTeams.elementSet()).contains("snapshot", "assign", "countSome");
    }

    /** Notes the methods that are called on shards that have had help. */
    private static StateSpace watched(StateSpace real, Multiset<String> asked) {
        return after(StateSpace.class, real, (_, made) -> {
            AtomicBoolean helped = new AtomicBoolean();
            return made instanceof MemoryShards shards
                    ? after(MemoryShards.class, shards, (method, result) -> {
                        helped.compareAndSet(false, method.equals("takeHelpedNanos") && (long) result > 0);
                        asked.add(method, helped.get() ? 1 : 0);
                        return result;
                    })
                    : made;
        });
    }

    private static <T> T after(Class<T> type, T real, BiFunction<String, Object, Object> replaceResult) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            try {
                return replaceResult.apply(method.getName(), method.invoke(real, arguments));
            } catch (InvocationTargetException failure) {
                throw failure.getCause();
            }
        });
    }
}
