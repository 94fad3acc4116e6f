package org.reachline.walk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.RandomModels;

class WalkerTest {
    @Test
    void everyMoveOfAWalkIsAnEdgeOfTheInterpreter() {
        long switches = 0;
        long wideSteps = 0;
        long deadlocks = 0;
        for (long seed = 0; seed < Long.getLong("seeds", 400); seed++) {
            Model model = RandomModels.model(seed);
            Follower follower = new Follower(new Interpreter(model));
            new WalkTour(new WalkNets(model), seed, follower).run(500);
            switches += follower.switches;
            wideSteps += follower.wideSteps;
            deadlocks += follower.deadlocks;
        }
        assertThat(List.of(switches, wideSteps, deadlocks)).allMatch(count -> count > 100);
    }

    @Test
    void timersOfBillionsOfUnitsAreWalkedLikeShortOnes() {
        Model model = Models.parse("""
                module M {
                  place a = 1, b, c
                  transition slow : a[1000000000, 2000000000] -> b
                  anytime transition operator : b[2000000000, inf] -> c
                  transition back : c[2147483646, 2147483647] -> a
                }
                configuration C { instance m : M }
                switch again : C -> C keep all
                """);
        Follower follower = new Follower(new Interpreter(model));
        new WalkTour(new WalkNets(model), 1, follower).run(5_000);
        assertThat(follower.switches).isPositive();
    }

    @Test
    void theSameSeedGivesTheSameWalksAndAnotherSeedOthers() {
        Model model = Models.parse(Models.PUSHER);
        assertThat(trail(model, 1)).isEqualTo(trail(model, 1)).isNotEqualTo(trail(model, 2));
    }

    @Test
    void aTourSoonVisitsEveryModeOfALongChainOfSwitchesThatAreSeldomOpen() {
        StringBuilder text = new StringBuilder("""
                module Counter {
                  place left = 50, done
                  transition count : left[1, 2] -> done
                  transition again : 50 * done -> 50 * left
                }
                initial C0
                configuration C0 { instance c : Counter }
                """);
        for (int mode = 1; mode < 20; mode++) {
            text.append("configuration C%d extends C0 {}\nswitch s%d : C%d -> C%d when c.done == 49\n"
                    .formatted(mode, mode, mode - 1, mode));
        }
        BitSet entered = new BitSet();
        new WalkTour(new WalkNets(Models.parse(text.toString())), 1, new WalkListener() {
                    @Override
                    public void arrived(WalkState state) {
                        entered.set(state.configuration());
                    }
                })
                .run(100_000);
        assertThat(entered.cardinality()).isEqualTo(20);
    }

    private static List<State> trail(Model model, long seed) {
        List<State> states = new ArrayList<>();
        new WalkTour(new WalkNets(model), seed, new WalkListener() {
                    @Override
                    public void arrived(WalkState state) {
                        states.add(state.state());
                    }
                })
                .run(1_000);
        return states;
    }

    /** Makes each move with the interpreter too, and compares the states. */
    private static final class Follower implements WalkListener {
        private final Interpreter interpreter;
        private final List<Move> moves = new ArrayList<>();
        private State expected;
        private long switches;
        private long wideSteps;
        private long deadlocks;

        Follower(Interpreter interpreter) {
            this.interpreter = interpreter;
            expected = interpreter.initial();
        }

        @Override
        public void began(WalkState initial) {
            expected = interpreter.initial();
            moves.clear();
        }

        @Override
        public void arrived(WalkState state) {
            assertThat(state.state()).isEqualTo(expected);
            assertThat(state.longestWait()).isEqualTo(interpreter.longestWait(expected));
            if (state.depth() % 16 == 0) {
                assertThat(state.moves()).isEqualTo(moves);
            }
        }

        @Override
        public void firing(WalkState before, long wait, int[] transitions, int count) {
            wideSteps += count > 1 ? 1 : 0;
            follow(new Move.Fire(
                    wait,
                    Ints.asList(Arrays.stream(transitions, 0, count).sorted().toArray())));
        }

        @Override
        public void switching(WalkState before, long wait, int switchIndex) {
            switches++;
            follow(new Move.Reconfigure(wait, switchIndex));
        }

        @Override
        public void stuck(WalkState state) {
            deadlocks++;
            assertThat(interpreter.isDeadlock(expected)).isTrue();
        }

        private void follow(Move move) {
            moves.add(move);
            expected = interpreter.follow(expected, move).orElseThrow();
        }
    }
}
