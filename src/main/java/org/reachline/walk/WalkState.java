package org.reachline.walk;

import java.util.Arrays;
import java.util.List;
import org.reachline.model.Move;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.semantics.step.WaitRange;

/**
 * The state that a walk is in, and how it got there. It changes in place. A clock is kept as the time of its last reset, so
 * a wait costs the same however long it is and however many clocks run. One thread uses it at a time.
 */
public final class WalkState {
    private final WalkNets nets;
    private final WalkPath path = new WalkPath();
    private final WalkPrefixes prefixes = new WalkPrefixes(path);
    private WalkNet net;
    private int[] marking;
    private long[] resetTimes;

    /** A switch writes its target here, and then swaps these with the arrays in use. */
    private int[] spareMarking;

    private long[] spareResetTimes;
    private final int[] spareStep;
    private long now;
    private long longestWait;
    private long entryTime;

    WalkState(WalkNets nets) {
        this.nets = nets;
        net = nets.get(nets.model().initial());
        int places = nets.mostPlaces();
        spareStep = new int[nets.mostTransitions()];
        marking = new int[places];
        resetTimes = new long[places];
        spareMarking = new int[places];
        spareResetTimes = new long[places];
    }

    public int configuration() {
        return net.configuration;
    }

    /** Returns the tokens by place. The array may be longer than the configuration needs, and is another after a switch. */
    public int[] marking() {
        return marking;
    }

    public long clock(int place) {
        return marking[place] == 0 ? 0 : Math.min(now - resetTimes[place], net.indexed.stop(place));
    }

    /** Returns the sum of the waits since the initial state. */
    public long now() {
        return now;
    }

    /** Returns the wait after which time cannot pass, or {@link WaitRange#FOREVER} if the state is at rest. */
    public long longestWait() {
        return longestWait;
    }

    /** Returns a copy that stays as it is. */
    public State state() {
        long[] clocks = new long[net.declaredMarking.length];
        Arrays.setAll(clocks, this::clock);
        return new State(configuration(), Arrays.copyOf(marking, clocks.length), clocks);
    }

    /** Returns how many moves lead here. */
    public int depth() {
        return path.size();
    }

    /** Returns the moves that lead here from the initial state. It takes time in proportion to {@link #depth}. */
    public List<Move> moves() {
        return path.moves();
    }

    List<Move> movesAfter(int skipped) {
        return path.movesAfter(skipped);
    }

    /** Returns the same moves, to which nobody may add, and from whose end a {@link Walker} can go on. */
    public WalkPath path() {
        return path(path.size());
    }

    /** Does the same for the first of them. */
    WalkPath path(int moves) {
        return prefixes.first(moves);
    }

    /** Returns the state after the first moves of its path. */
    State stateAfter(int moves) {
        WalkState earlier = new WalkState(nets);
        earlier.jumpTo(path, moves);
        return earlier.state();
    }

    WalkNet net() {
        return net;
    }

    /** Returns, for each marked place, the time at which its clock was 0. */
    long[] resetTimes() {
        return resetTimes;
    }

    /** Returns the time of the last switch. That may have moved the reset times of clocks that had stopped. */
    long entryTime() {
        return entryTime;
    }

    void setLongestWait(long wait) {
        longestWait = wait;
    }

    /** Returns the wait after which all clocks have stopped. */
    long timeToStop() {
        long longest = 0;
        for (int place = 0; place < net.declaredMarking.length; place++) {
            longest = Math.max(longest, timeToStop(place));
        }
        return longest;
    }

    /** Returns the longest wait that still changes where a switch leads. */
    long timeToSettle(Switch change) {
        long longest = 0;
        for (Switch.KeptPlace kept : change.kept()) {
            longest = kept.keepsClock() ? Math.max(longest, timeToStop(kept.source())) : longest;
        }
        return longest;
    }

    private long timeToStop(int place) {
        return marking[place] == 0 ? 0 : net.indexed.stop(place) - clock(place);
    }

    /** Goes to the state after the first moves of another's path. */
    void jumpTo(WalkPath other, int moves) {
        now = 0;
        entryTime = 0;
        path.clear();
        prefixes.forget();
        net = nets.get(nets.model().initial());
        declare(net, marking, resetTimes);
        for (int move = 0; move < moves; move++) {
            if (other.switchOf(move) == WalkPath.NO_SWITCH) {
                fire(other.waitOf(move), spareStep, other.readStep(move, spareStep));
            } else {
                reconfigure(other.waitOf(move), other.switchOf(move));
            }
        }
    }

    /** Whether no place can get more tokens by a step than an int holds. */
    boolean hasRoomFor(int[] transitions, int count) {
        long fullest = 0;
        long added = 0;
        for (int index = 0; index < count; index++) {
            int[] changes = net.transitions[transitions[index]].changes;
            for (int pair = 0; pair < changes.length; pair += 2) {
                if (changes[pair + 1] > 0) {
                    fullest = Math.max(fullest, marking[changes[pair]]);
                    added += changes[pair + 1];
                }
            }
        }
        return fullest + added <= Integer.MAX_VALUE;
    }

    void fire(long wait, int[] transitions, int count) {
        path.addStep(wait, transitions, count);
        now += wait;
        for (int index = 0; index < count; index++) {
            int[] changes = net.transitions[transitions[index]].changes;
            for (int pair = 0; pair < changes.length; pair += 2) {
                marking[changes[pair]] += changes[pair + 1];
                resetTimes[changes[pair]] = now;
            }
        }
    }

    void reconfigure(long wait, int switchIndex) {
        path.addSwitch(wait, switchIndex);
        now += wait;
        Switch change = nets.model().switches().get(switchIndex);
        WalkNet target = nets.get(change.target());
        int[] nextMarking = spareMarking;
        long[] nextResetTimes = spareResetTimes;
        declare(target, nextMarking, nextResetTimes);
        for (Switch.KeptPlace kept : change.kept()) {
            nextMarking[kept.target()] = marking[kept.source()];
            nextResetTimes[kept.target()] = kept.keepsClock() ? now - clock(kept.source()) : now;
        }
        spareMarking = marking;
        spareResetTimes = resetTimes;
        marking = nextMarking;
        resetTimes = nextResetTimes;
        net = target;
        entryTime = now;
    }

    private void declare(WalkNet target, int[] tokens, long[] times) {
        System.arraycopy(target.declaredMarking, 0, tokens, 0, target.declaredMarking.length);
        Arrays.fill(times, 0, target.declaredMarking.length, now);
    }
}
