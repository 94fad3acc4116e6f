package org.reachline.walk;

import static org.reachline.semantics.step.WaitRange.FOREVER;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.reachline.model.Formula;
import org.reachline.model.Transition.Take;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.WaitRange;

/**
 * The spontaneous transitions that are feasible after some wait, each with its window and the moment at which the walk means
 * to fire it. Times count from the walk's start. A step updates only the transitions that read its places. One thread uses
 * it at a time.
 */
final class WalkAgenda {
    private static final int ABSENT = -1;

    /** To look at so many entries or transitions takes about as long as the rest of a move. */
    private static final int ENTRIES_PER_MOVE = 32;

    private final WalkState state;

    /** For each transition, its entry or {@link #ABSENT}. The other arrays are by entry. */
    private final int[] entries;

    private final int[] transitions;
    private final long[] openings;
    private final long[] closings;
    private final long[] dueTimes;

    /** Each lies in the window and not after the due time, or is {@link WaitRange#FOREVER} if the transition is left alone. */
    private final long[] plans;

    private int size;
    private long cost;
    private long firstPlan;
    private boolean urgent;
    private WalkHabits habits;
    private SplittableRandom random;

    WalkAgenda(WalkState state, int mostTransitions, WalkHabits habits, SplittableRandom random) {
        this.state = state;
        this.habits = habits;
        this.random = random;
        entries = new int[mostTransitions];
        Arrays.fill(entries, ABSENT);
        transitions = new int[mostTransitions];
        openings = new long[mostTransitions];
        closings = new long[mostTransitions];
        dueTimes = new long[mostTransitions];
        plans = new long[mostTransitions];
    }

    int size() {
        return size;
    }

    int transition(int entry) {
        return transitions[entry];
    }

    long plan(int entry) {
        return plans[entry];
    }

    long opening(int entry) {
        return Math.max(openings[entry], state.now());
    }

    /** Whether a moment is later than the first of an entry's window, which may have passed. */
    boolean isLate(int entry, long moment) {
        return moment > openings[entry];
    }

    boolean isOpen(int entry, long moment) {
        return openings[entry] <= moment && moment <= closings[entry];
    }

    /** Returns the earliest plan, which is never past the state's last moment unless an urgent switch is open. */
    long firstPlan() {
        return firstPlan;
    }

    /** Returns the work of all its updates so far, in the moves of a narrow net. */
    long cost() {
        return cost;
    }

    boolean isUrgent() {
        return urgent;
    }

    /** Whether an entry is planned, and has more than one moment left at which it may fire. */
    boolean isMovable(int entry) {
        return plans[entry] != FOREVER && opening(entry) < Math.min(closings[entry], dueTimes[entry]);
    }

    /** Gives an entry another plan, if it may fire then. */
    boolean replan(int entry, long moment) {
        if (moment < opening(entry) || moment > Math.min(closings[entry], dueTimes[entry])) {
            return false;
        }
        plans[entry] = moment;
        survey();
        return true;
    }

    void adopt(WalkHabits newHabits, SplittableRandom newRandom) {
        habits = newHabits;
        random = newRandom;
    }

    /** Lists and plans everything anew. */
    void rebuild() {
        cost += (state.net().indexed.transitionCount() + state.net().indexed.placeCount()) / ENTRIES_PER_MOVE;
        while (size > 0) {
            remove(size - 1);
        }
        for (int transition : state.net().indexed.spontaneous()) {
            update(state.net(), transition, true);
        }
        survey();
    }

    /** Catches up with a step that has just been fired. */
    void afterStep(int[] step, int count) {
        WalkNet net = state.net();
        for (int index = 0; index < count; index++) {
            int[] changes = net.transitions[step[index]].changes;
            for (int pair = 0; pair < changes.length; pair += 2) {
                updateReaders(net, changes[pair]);
            }
            if (net.transitions[step[index]].takes.length == 0 && entries[step[index]] != ABSENT) {
                update(net, step[index], true);
            }
        }
        survey();
    }

    private void updateReaders(WalkNet net, int place) {
        for (int transition : net.takers[place]) {
            update(net, transition, true);
        }
        for (int transition : net.testers[place]) {
            update(net, transition, false);
        }
    }

    private void update(WalkNet net, int transition, boolean clockWasReset) {
        boolean enabled = net.transitions[transition].isEnabled(state.marking());
        if (entries[transition] != ABSENT && (clockWasReset || !enabled)) {
            remove(entries[transition]);
        }
        if (enabled && entries[transition] == ABSENT) {
            add(net.indexed, transition);
        }
    }

    private void add(IndexedNet net, int transition) {
        long opening = state.now();
        long closing = FOREVER;
        for (Take take : state.net().transitions[transition].timedTakes) {
            long reset = state.resetTimes()[take.place()];
            opening = Math.max(opening, reset + take.earliest());
            closing = take.hasDeadline() ? Math.min(closing, reset + take.latest()) : closing;
        }
        if (opening <= closing) {
            long due = WaitRange.due(net, transition, opening, closing);
            entries[transition] = size;
            transitions[size] = transition;
            openings[size] = opening;
            closings[size] = closing;
            dueTimes[size] = due;
            plans[size++] = due == FOREVER ? planAnytime(transition, opening, closing) : plan(transition, opening, due);
        }
    }

    private long plan(int transition, long first, long last) {
        if (first == last) {
            return first;
        }
        if (random.nextDouble() < habits.inside()) {
            return random.nextLong(first, last + 1);
        }
        return random.nextFloat() < habits.lateness()[state.net().habits[transition]] ? last : first;
    }

    /**
     * Without a deadline, delays of all orders of magnitude are equally likely, up to those of the timers that matter. Half of all
     * faults are spread evenly over those timers instead.
     */
    private long planAnytime(int transition, long opening, long closing) {
        WalkNet net = state.net();
        if (habits.steady()) {
            return habits.neglect()[net.habits[transition]] == 0 ? opening : FOREVER;
        }
        double chance =
                (1 - habits.neglect()[net.habits[transition]]) * (net.operators[transition] ? 1 : habits.faults());
        if (random.nextDouble() >= chance) {
            return FOREVER;
        }
        if (closing != FOREVER) {
            return plan(transition, opening, closing);
        }
        long ownTimer = 0;
        for (Take take : net.transitions[transition].takes) {
            ownTimer = Math.max(ownTimer, net.indexed.stop(take.place()));
        }
        long scale = ownTimer > 0 && !net.operators[transition] ? ownTimer : 2 * net.longestTimer;
        if (!net.operators[transition] && random.nextBoolean()) {
            return opening + random.nextLong(scale + 1);
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros(scale);
        return opening + random.nextLong(1L << random.nextInt(bits + 1));
    }

    private void remove(int entry) {
        entries[transitions[entry]] = ABSENT;
        if (entry < --size) {
            transitions[entry] = transitions[size];
            openings[entry] = openings[size];
            closings[entry] = closings[size];
            dueTimes[entry] = dueTimes[size];
            plans[entry] = plans[size];
            entries[transitions[entry]] = entry;
        }
    }

    /** Drops the windows that have closed, and finds the first plan and the state's longest wait. */
    private void survey() {
        long now = state.now();
        cost += 1 + size / ENTRIES_PER_MOVE;
        long due = FOREVER;
        firstPlan = FOREVER;
        for (int entry = size - 1; entry >= 0; entry--) {
            if (closings[entry] < now) {
                remove(entry);
            } else {
                plans[entry] = Math.max(plans[entry], now);
                due = Math.min(due, dueTimes[entry]);
                firstPlan = Math.min(firstPlan, plans[entry]);
            }
        }
        urgent = false;
        for (Formula guard : state.net().urgentGuards) {
            urgent |= guard.holds(state.marking());
        }
        state.setLongestWait(urgent ? 0 : due == FOREVER ? FOREVER : due - now);
    }
}
