package org.reachline.walk;

import static org.reachline.semantics.step.WaitRange.FOREVER;

import java.util.SplittableRandom;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;

/**
 * Moves a transition's plan to where it races with something else. A window of a second has a thousand moments, and a race may
 * need just one of them: that at which the transition's effects, after the filters and timers that follow it, arrive together with
 * those of another. One thread uses it at a time.
 */
final class WalkRaces {
    private static final int TRIES = 8;
    private static final int LONGEST_CHAIN = 6;

    private final WalkState state;
    private final WalkAgenda agenda;

    WalkRaces(WalkState state, WalkAgenda agenda) {
        this.state = state;
        this.agenda = agenda;
    }

    /** Moves at most one plan, within its window. The agenda is not empty. */
    void provoke(SplittableRandom random) {
        for (int tried = 0; tried < TRIES; tried++) {
            int entry = random.nextInt(agenda.size());
            if (agenda.isMovable(entry) && agenda.replan(entry, moment(entry, random))) {
                return;
            }
        }
    }

    private long moment(int entry, SplittableRandom random) {
        int transition = agenda.transition(entry);
        int[] followers = state.net().indexed.followers(transition);
        if (followers.length > 0 && random.nextInt(3) == 0) {
            Take[] takes = state.net().transitions[one(followers, random)].timedTakes;
            if (takes.length > 0) {
                Take take = takes[random.nextInt(takes.length)];
                long bound = take.hasDeadline() && random.nextBoolean() ? take.latest() + 1 : take.earliest();
                return state.resetTimes()[take.place()] + bound - random.nextInt(2);
            }
        }
        int rival = random.nextInt(agenda.size());
        if (rival == entry || agenda.plan(rival) == FOREVER) {
            return state.now() + random.nextInt(2);
        }
        long arrival = agenda.plan(rival) + (random.nextBoolean() ? 0 : delayAfter(agenda.transition(rival), random));
        return arrival - delayAfter(transition, random) + random.nextInt(-1, 2);
    }

    /** Adds up the timers along a random chain of what a transition may enable or force. The chain may be empty. */
    private long delayAfter(int first, SplittableRandom random) {
        long delay = 0;
        int transition = first;
        for (int links = random.nextInt(LONGEST_CHAIN + 1); links > 0; links--) {
            int[] forced = state.net().indexed.followers(transition);
            Put[] puts = state.net().transitions[transition].puts;
            if (forced.length > 0 && (puts.length == 0 || random.nextBoolean())) {
                transition = one(forced, random);
                continue;
            }
            if (puts.length == 0) {
                break;
            }
            int place = puts[random.nextInt(puts.length)].place();
            int[] takers = state.net().takers[place];
            int[] testers = state.net().testers[place];
            if (takers.length + testers.length == 0) {
                break;
            }
            int next = random.nextInt(takers.length + testers.length);
            transition = next < takers.length ? takers[next] : testers[next - takers.length];
            for (Take take : state.net().transitions[transition].timedTakes) {
                if (take.place() == place) {
                    delay += take.hasDeadline() && random.nextBoolean() ? take.latest() : take.earliest();
                }
            }
        }
        return delay;
    }

    private static int one(int[] transitions, SplittableRandom random) {
        return transitions[random.nextInt(transitions.length)];
    }
}
