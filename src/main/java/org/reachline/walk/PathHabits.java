package org.reachline.walk;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.reachline.model.task.Verdict;

/**
 * Reads habits off the path to a failure or a near miss, whoever has found it. Each transition keeps to the last choice that the path made for it, so a
 * walk with these habits runs the path's last race at every occasion. One thread uses it at a time.
 */
final class PathHabits {
    /** The weights of a transition that has won its last tie, and of one that has lost it. */
    private static final float WINNER = 1e3f;

    private static final float LOSER = 1e-3f;

    /** The chance that a fault of the path takes an occasion. */
    private static final double FAULTS = 0.3;

    private final WalkNets nets;
    private final SplittableRandom random;
    private final WalkState state;
    private final WalkAgenda agenda;
    private final int[] step;

    PathHabits(WalkNets nets, SplittableRandom random) {
        this.nets = nets;
        this.random = random;
        state = new WalkState(nets);
        agenda = new WalkAgenda(state, nets.mostTransitions(), WalkHabits.draw(nets.habitCount(), random), random);
        step = new int[nets.mostTransitions()];
    }

    /** Those of a loop are {@link WalkHabits#steady}. Only the {@code anytime} transitions that the path fires are not neglected. It reads all but the first {@code skipped} moves. */
    WalkHabits of(WalkPath path, int skipped, int loop) {
        WalkHabits habits = new WalkHabits(
                new float[nets.habitCount()],
                new float[nets.habitCount()],
                new float[nets.habitCount()],
                0,
                FAULTS,
                0,
                0,
                loop != Verdict.Trace.NO_LOOP);
        Arrays.fill(habits.weights(), 1);
        Arrays.fill(habits.neglect(), 1);
        state.jumpTo(path, skipped);
        agenda.rebuild();
        for (int move = skipped; move < path.size(); move++) {
            if (path.switchOf(move) == WalkPath.NO_SWITCH) {
                int count = path.readStep(move, step);
                note(habits, state.now() + path.waitOf(move), count);
                state.fire(path.waitOf(move), step, count);
                agenda.afterStep(step, count);
            } else {
                state.reconfigure(path.waitOf(move), path.switchOf(move));
                agenda.rebuild();
            }
        }
        for (int name = 0; name < nets.habitCount(); name++) {
            // A steady walk needs a fixed order among equals.
            habits.weights()[name] *= 1 + random.nextFloat();
        }
        return habits;
    }

    private void note(WalkHabits habits, long moment, int count) {
        int[] names = state.net().habits;
        for (int entry = 0; entry < agenda.size(); entry++) {
            if (agenda.isOpen(entry, moment)) {
                habits.lateness()[names[agenda.transition(entry)]] = agenda.isLate(entry, moment) ? 1 : 0;
                habits.weights()[names[agenda.transition(entry)]] = LOSER;
            }
        }
        for (int index = 0; index < count; index++) {
            habits.weights()[names[step[index]]] = WINNER;
            habits.neglect()[names[step[index]]] = 0;
        }
    }
}
