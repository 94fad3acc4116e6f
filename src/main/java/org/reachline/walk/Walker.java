package org.reachline.walk;

import static org.reachline.semantics.step.WaitRange.FOREVER;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.reachline.model.Switch;
import org.reachline.platform.concurrent.Interruption;

/**
 * Makes one walk at a time, and shows it to a listener. Every move is an edge of the model's graph. A walk depends only on
 * its arguments, and its moves allocate nothing. It can be {@link Interruption interrupted}. One thread uses it at a time.
 */
public final class Walker {
    private static final int NONE = -1;
    private static final int MOVES_PER_POLL = 1024;

    /** To follow so many moves that nobody watches takes about as long as one move. */
    private static final int UNWATCHED_PER_MOVE = 6;

    /** A walk ends after so many switches without a step, since its line has most likely stopped. */
    private static final int MOST_SWITCHES = 32;

    /** A shuttle's first trip may still restart clocks and instances, so only the later ones can lead back to the same state. */
    private static final int SHUTTLE_TRIPS = 3;

    /** So many steps may follow a shuttle's switch at the same moment. */
    private static final int STEPS_BETWEEN_SWITCHES = 16;

    private final WalkNets nets;
    private final List<Switch> switches;
    private final WalkListener listener;
    private final WalkState state;
    private final WalkAgenda agenda;
    private final WalkSteps steps;
    private final WalkRaces races;
    private SplittableRandom random = new SplittableRandom(0);
    private WalkHabits habits;
    private int switchesInARow;
    private int wantedSwitch;

    public Walker(WalkNets nets, WalkListener listener) {
        this.nets = nets;
        this.listener = listener;
        switches = nets.model().switches();
        int mostTransitions = nets.mostTransitions();
        habits = WalkHabits.draw(nets.habitCount(), random);
        state = new WalkState(nets);
        agenda = new WalkAgenda(state, mostTransitions, habits, random);
        races = new WalkRaces(state, agenda);
        steps = new WalkSteps(state, agenda, nets.model().configurations().size(), mostTransitions);
    }

    /**
     * Follows a path that an earlier walk of the same model has made, or an empty one, and then draws up to so many further moves
     * with new habits. The listener sees all of them. Returns the walk's cost, which is positive. It counts the
     * moves, and each several times in a net so wide that they take longer.
     */
    public long walk(WalkPath start, int moves, long seed) {
        SplittableRandom source = new SplittableRandom(seed);
        return walk(WalkStart.after(start), moves, WalkHabits.draw(nets.habitCount(), source), source);
    }

    long walk(WalkStart start, int moves, WalkHabits newHabits, SplittableRandom source) {
        habits = newHabits;
        random = source;
        agenda.adopt(habits, random);
        long costBefore = agenda.cost() + steps.wastedTries();
        WalkPath path = start.path();
        state.jumpTo(path, start.unwatched());
        agenda.rebuild();
        listener.began(state);
        listener.arrived(state);
        for (int move = start.unwatched(); move < path.size(); move++) {
            if (move % MOVES_PER_POLL == 0) {
                Interruption.poll();
            }
            if (path.switchOf(move) == WalkPath.NO_SWITCH) {
                fire(path.waitOf(move), path.readStep(move, steps.transitions()));
            } else {
                reconfigure(path.waitOf(move), path.switchOf(move));
            }
        }
        wantedSwitch = start.wantedSwitch();
        switchesInARow = 0;
        for (int move = 0; move < moves && switchesInARow < MOST_SWITCHES && listener.wantsMore() && move(); move++) {
            if (move % MOVES_PER_POLL == 0) {
                Interruption.poll();
            }
        }
        if (listener.wantsToShuttle()) {
            shuttle();
        }
        listener.ended(state);
        return agenda.cost() + steps.wastedTries() - costBefore + start.unwatched() / UNWATCHED_PER_MOVE;
    }

    /**
     * Takes an open switch and one that leads back, again and again, with the steps that are planned for the same moment between them.
     * If a switch restarts something that reacts at once, that is a loop in no time, which chance would hardly find.
     */
    private void shuttle() {
        int home = state.configuration();
        int away = openSwitch(change -> !change.kept().isEmpty());
        if (away == NONE) {
            return;
        }
        int steps = 1;
        for (int trip = 0; trip < SHUTTLE_TRIPS && steps > 0 && isOpen(away); trip++) {
            listener.shuttling(state);
            steps = switchAndReact(away);
            if (state.configuration() != home) {
                int back = openSwitch(change -> change.target() == home);
                if (back == NONE) {
                    return;
                }
                steps += switchAndReact(back);
            }
        }
    }

    /** Returns how many steps have followed the switch. */
    private int switchAndReact(int switchIndex) {
        reconfigure(0, switchIndex);
        int count = 0;
        while (count < STEPS_BETWEEN_SWITCHES
                && agenda.firstPlan() == state.now()
                && step(plannedEntry(state.now()), state.now())) {
            count++;
        }
        return count;
    }

    /** Draws among the open switches that pass a test. */
    private int openSwitch(Predicate<Switch> wanted) {
        int drawn = NONE;
        int count = 0;
        for (int index : state.net().switches) {
            if (wanted.test(switches.get(index)) && isOpen(index) && random.nextInt(++count) == 0) {
                drawn = index;
            }
        }
        return drawn;
    }

    private boolean isOpen(int switchIndex) {
        return switches.get(switchIndex).guard().holds(state.marking());
    }

    /** Returns false if the walk cannot go on. */
    private boolean move() {
        if (wantedSwitch != WalkPath.NO_SWITCH
                && switches.get(wantedSwitch).source() == state.configuration()
                && isOpen(wantedSwitch)) {
            reconfigure(0, wantedSwitch);
            wantedSwitch = WalkPath.NO_SWITCH;
            return true;
        }
        long now = state.now();
        boolean idle = agenda.firstPlan() == FOREVER || (agenda.isUrgent() && agenda.firstPlan() > now);
        if (idle || agenda.isUrgent()) {
            int entry = idle ? anyEntry() : plannedEntry(now);
            if ((entry == NONE || random.nextBoolean()) && trySwitches(state.net().switches.length)) {
                return true;
            }
            if (entry == NONE) {
                listener.stuck(state);
                return false;
            }
            return step(entry, agenda.opening(entry));
        }
        if (habits.switching() > 0 && random.nextDouble() < habits.switching() && trySwitches(1)) {
            return true;
        }
        if (habits.racing() > 0 && random.nextDouble() < habits.racing()) {
            races.provoke(random);
        }
        return step(plannedEntry(agenda.firstPlan()), agenda.firstPlan());
    }

    /** Draws by weight among the entries that are planned for a moment. A steady walk draws only among the heaviest. */
    private int plannedEntry(long moment) {
        int drawn = NONE;
        double total = 0;
        double heaviest = 0;
        for (int entry = 0; entry < agenda.size(); entry++) {
            if (agenda.plan(entry) == moment) {
                double weight = habits.weights()[state.net().habits[agenda.transition(entry)]];
                if (habits.steady()) {
                    total = weight > heaviest ? 0 : total;
                    heaviest = Math.max(heaviest, weight);
                    weight = weight < heaviest ? 0 : weight;
                }
                total += weight;
                drawn = drawn == NONE || random.nextDouble() * total < weight ? entry : drawn;
            }
        }
        return drawn;
    }

    /** Draws among the entries that can fire, whatever their plans. */
    private int anyEntry() {
        int drawn = NONE;
        int count = 0;
        for (int entry = 0; entry < agenda.size(); entry++) {
            if (agenda.opening(entry) - state.now() <= state.longestWait() && random.nextInt(++count) == 0) {
                drawn = entry;
            }
        }
        return drawn;
    }

    /** A state at rest has no edge after all its clocks have stopped, but each window that is open later is open then. */
    private boolean step(int entry, long moment) {
        long wait = moment - state.now();
        if (state.longestWait() == FOREVER && wait > 0) {
            wait = Math.min(wait, state.timeToStop());
        }
        int count = steps.draw(entry, state.now() + wait, habits, random);
        if (!state.hasRoomFor(steps.transitions(), count)) {
            return false;
        }
        fire(wait, count);
        return true;
    }

    /** Tries so many switches from a random one on, and takes the first that is open. */
    private boolean trySwitches(int tries) {
        int[] own = state.net().switches;
        int first = own.length == 0 ? 0 : random.nextInt(own.length);
        for (int tried = 0; tried < Math.min(tries, own.length); tried++) {
            int index = own[(first + tried) % own.length];
            if (isOpen(index)) {
                long latest = Math.min(state.longestWait(), state.timeToSettle(switches.get(index)));
                long wait = switch (random.nextInt(3)) {
                    case 0 -> 0;
                    case 1 -> latest;
                    default -> random.nextLong(latest + 1);
                };
                reconfigure(wait, index);
                return true;
            }
        }
        return false;
    }

    private void fire(long wait, int count) {
        switchesInARow = 0;
        int[] step = steps.transitions();
        listener.firing(state, wait, step, count);
        state.fire(wait, step, count);
        agenda.afterStep(step, count);
        listener.arrived(state);
    }

    private void reconfigure(long wait, int switchIndex) {
        switchesInARow++;
        listener.switching(state, wait, switchIndex);
        state.reconfigure(wait, switchIndex);
        agenda.rebuild();
        listener.arrived(state);
    }
}
