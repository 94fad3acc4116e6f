package org.reachline.states.symbolic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.reachline.model.State;
import org.reachline.model.task.Task;
import org.reachline.semantics.interpreter.Edge;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.semantics.interpreter.StandstillSearch;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.clocks.Interval;
import org.reachline.testing.DenseModels;
import org.reachline.testing.Models;

class PathBoundsTest {
    private static final int MOST_STATES = 60;

    private int widened;

    @Test
    void everyStateWithinTheBoundsCanMoveInRandomModels() {
        for (int seed = 0; seed < 200; seed++) {
            check(DenseModels.sampleOfWholeLanguage(seed).task(), seed);
        }
        assertThat(widened).isGreaterThan(1_000);
    }

    @Test
    void everyStateWithinTheBoundsCanMoveByAChainOfAnytimeSteps() {
        for (int seed = 0; seed < 400; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            String text = """
                    module M { place a = 1, b = 1, c = 1, d = 1, first, second, spoilt, done
                      anytime transition one : a@ + b@ -> first + b
                      anytime transition two : first@ + c@ -> second
                      transition spoil : d@ -> spoilt on two
                      transition end : second@ + d@ + b@ -> done }
                    configuration C { instance m : M }""";
            while (text.contains("@")) {
                int low = random.nextInt(5);
                Object high = random.nextInt(3) == 0 ? "inf" : low + random.nextInt(9);
                text = text.replaceFirst("@", "[%d, %s]".formatted(low, high));
            }
            check(Task.of(Models.parse(text)), seed);
        }
        assertThat(widened).isGreaterThan(1_000);
    }

    private void check(Task task, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Nets nets = new Nets(task);
        Interpreter interpreter = new Interpreter(task.model());
        StandstillSearch search = new StandstillSearch(task.model());
        for (State state : someStates(interpreter, nets.declared(task.entries().getFirst()))) {
            if (search.canMove(state)) {
                Interval[] bounds = new PathBounds(nets, interpreter)
                        .of(search.pathToMovement(state, Long.MAX_VALUE).orElseThrow());
                for (int place = 0; place < bounds.length; place++) {
                    assertThat(bounds[place].contains(state.clocks()[place])).isTrue();
                }
                for (int round = 0; round < 4; round++) {
                    State other = draw(state, bounds, nets.get(state.configuration()), random);
                    assertThat(search.canMove(other))
                            .as("seed %d: %s like %s", seed, other, state)
                            .isTrue();
                    widened += other.equals(state) ? 0 : 1;
                }
            }
        }
    }

    private static State draw(State state, Interval[] bounds, IndexedNet net, SplittableRandom random) {
        long[] clocks = new long[bounds.length];
        for (int place = 0; place < clocks.length; place++) {
            Interval values = bounds[place].meet(new Interval(0, state.marking()[place] == 0 ? 0 : net.stop(place)));
            clocks[place] = random.nextBoolean() ? values.low() : values.high();
        }
        return new State(state.configuration(), state.marking(), clocks);
    }

    private static List<State> someStates(Interpreter interpreter, State start) {
        List<State> states = new ArrayList<>(List.of(start));
        Set<State> seen = new HashSet<>(states);
        for (int index = 0; index < states.size() && states.size() < MOST_STATES; index++) {
            for (Edge edge : interpreter.edges(states.get(index))) {
                if (!edge.leadsOutside() && seen.add(edge.target())) {
                    states.add(edge.target());
                }
            }
        }
        return states;
    }
}
