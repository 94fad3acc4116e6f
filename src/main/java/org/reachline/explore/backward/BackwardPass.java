package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.reachline.property.MoveFilter;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.MovePreimages;

/**
 * A pass that follows sets of clock values backwards.
 *
 * <p>A marking has <i>pending</i> states. When its turn comes, those that are <i>news</i> are followed back along every move that enters
 * it, and sent to its subscribers, where they are pending in their copies.
 */
abstract class BackwardPass extends GraphPass {
    final ClockSets clockSets;
    final IdleScans idleScans;

    private final LabelledSets sets;
    private final List<SetColumn> made = new ArrayList<>();
    private final SetColumn pending;

    // The own markings, and the copies, that have pending states.
    private final Turns own;
    private final IntRing copies;

    /** How many own markings may still have their turn in this round, or -1 if that is yet to be fixed. */
    private int turnsLeft = Integer.MAX_VALUE;

    /** @param passable the states that its paths pass, if it is worth a search to give them their turns {@link TargetsFirst}
     */
    BackwardPass(Ground ground, MoveFilter filter, @Nullable StateColumn passable) {
        super(ground, filter);
        sets = ground.graph().sets();
        clockSets = sets.store();
        idleScans = new IdleScans(ground, this::takes);

        pending = newColumn();
        own = passable == null ? new IntRing(markings.ownCount(), columns) : turnsOf(passable::has, ground);
        copies = new IntRing(markings.count() - markings.ownCount(), columns);
    }

    private Turns turnsOf(IntPredicate passable, Ground ground) {
        return ground.keepsInStep()
                ? new PatientTurns(markings, passable, this::takes, columns)
                : new TargetsFirst(markings, passable, this::takes, columns);
    }

    @Override
    final boolean prepare() {
        return own.prepare();
    }

    /** Returns the pending states of an own marking, together with any that {@link IdleScans} would make pending later. */
    int skipScans(int marking, int states) {
        return states;
    }

    /** Takes the pending states of an own marking, and returns the news, interned. */
    int accept(int marking, int states) {
        return states;
    }

    /** Follows the news of a target back along a move. */
    void follow(int source, int effect, int target, int news) {}

    /** Tells a subscriber the news of an own marking that has just had its turn. */
    void tell(BackwardMail mail, int owner, int copy, int marking, int news) {
        mail.send(owner, copy, 0, EMPTY, news);
    }

    @Override
    void receive(int copy, int layer, int summary, int news) {
        offer(copy, news);
    }

    /** Returns an empty set for each marking and copy. They last through collections, and so must be interned. */
    final SetColumn newColumn() {
        made.add(new SetColumn(markings.count(), columns));
        return made.getLast();
    }

    /** Adds to the pending states of a marking or copy. They may be {@link MovePreimages#EVERYTHING} for a copy. */
    final void offer(int marking, int states) {
        if (states == EMPTY) {
            return;
        }
        int known = pending.get(marking);
        if (known == EMPTY) {
            (marking < markings.ownCount() ? own : copies).add(marking);
            pending.set(marking, clockSets.intern(states));
        } else {
            pending.set(marking, known == EVERYTHING || states == EVERYTHING ? EVERYTHING : sets.union(known, states));
        }
    }

    /** Adds an interned timed set to that of a marking, and returns the news, interned. */
    final int addTimed(SetColumn times, int marking, int states) {
        if (times.get(marking) == EMPTY) {
            times.set(marking, states);
            return states;
        }
        long added = clockSets.addNew(times.get(marking), states);
        times.set(marking, ClockSets.unionOf(added));
        return clockSets.intern(preimages.timedNews(states, ClockSets.newOf(added)));
    }

    final int pending(int marking) {
        return pending.get(marking);
    }

    @Override
    final int pendingCount() {
        return own.size() + copies.size();
    }

    /**
     * Until the next round, only the copies have turns, and then the own markings that are pending after those. So news go one
     * move back in each round, whoever owns their markings, and those that meet in a marking are followed together.
     */
    @Override
    final void beginRound() {
        turnsLeft = -1;
    }

    @Override
    final boolean canAdvance() {
        return copies.size() > 0 || (own.size() > 0 && turnsLeft != 0);
    }

    @Override
    final int advance(BackwardMail mail) {
        if (copies.size() == 0 && turnsLeft != Integer.MAX_VALUE) {
            turnsLeft = (turnsLeft < 0 ? own.size() : turnsLeft) - 1;
        }
        int marking = (copies.size() > 0 ? copies : own).remove();
        if (marking == Turns.NONE) {
            return 1;
        }
        own.hadTurn(marking);
        int states = pending.get(marking);
        pending.set(marking, EMPTY);
        int news =
                marking < markings.ownCount() ? accept(marking, clockSets.intern(skipScans(marking, states))) : states;
        if (news == EMPTY) {
            return 1;
        }
        if (marking < markings.ownCount()) {
            markings.forEachSubscriber(marking, (owner, copy) -> tell(mail, owner, copy, marking, news));
        }
        LinkLists entering = markings.entering();
        for (int move = entering.first(marking); move < entering.limit(marking); move++) {
            if (takes(entering.label(move))) {
                follow(entering.end(move), effectOf(entering.label(move)), marking, news);
            }
        }
        return 1 + entering.countOf(marking);
    }

    final int sources(int marking, int set, int effect, int targets) {
        return preimages.sources(set, markings.shapeOf(marking), effect, targets, MovePreimages.Delay.ANY);
    }

    @Override
    void free() {
        made.forEach(SetColumn::free);
        own.free();
        copies.free();
    }
}
