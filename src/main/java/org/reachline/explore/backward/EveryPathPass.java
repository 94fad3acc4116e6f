package org.reachline.explore.backward;

import static org.reachline.states.clocks.Sets.EMPTY;

import java.util.function.IntUnaryOperator;
import org.reachline.property.MoveFilter;
import org.reachline.states.symbolic.MovePreimages;

/**
 * Finds the states from which every path leads through a set into a goal. A state becomes pending whenever one of its edges
 * leads to news, and is news itself once none leads elsewhere.
 */
class EveryPathPass extends SomePathPass {
    /** The states of each marking and copy that are not news, as far as this owner has heard. */
    private final SetColumn doubtful = newColumn();

    private final boolean mayLackMoves;

    /** If it takes all moves, each state that a path may pass has one. */
    EveryPathPass(Ground ground, StateColumn through, IntUnaryOperator goal, MoveFilter moves) {
        this(ground, through, goal, moves, !moves.equals(MoveFilter.ALL));
    }

    EveryPathPass(Ground ground, StateColumn through, IntUnaryOperator goal, MoveFilter moves, boolean mayLackMoves) {
        super(ground, through, goal, moves);
        this.mayLackMoves = mayLackMoves;
        doubtful.fillWithEverything();
    }

    /** No news would ever reach a state without moves, so each gets a first turn. */
    @Override
    void begin(int marking) {
        super.begin(marking);
        if (mayLackMoves) {
            offer(marking, left.get(marking));
        }
    }

    /** Its pending states are not yet sure, so it skips from the news. */
    @Override
    int skipScans(int marking, int states) {
        return states;
    }

    @Override
    int accept(int marking, int states) {
        int inGoal = clockSets.difference(states, left.get(marking));
        int sure = clockSets.intersection(states, left.get(marking));
        LinkLists leaving = markings.leaving();
        for (int at = leaving.first(marking); sure != EMPTY && at < leaving.limit(marking); at++) {
            if (takes(leaving.label(at))) {
                sure = clockSets.difference(
                        sure, sources(marking, sure, effectOf(leaving.label(at)), doubtful.get(leaving.end(at))));
            }
        }
        sure = clockSets.union(sure, idleScans.forcedInto(marking, sure, left::get, doubtful::get));
        int news = clockSets.intern(clockSets.union(inGoal, sure));
        if (news == EMPTY) {
            return EMPTY;
        }
        int before = doubtful.get(marking) == MovePreimages.EVERYTHING ? markings.all(marking) : doubtful.get(marking);
        doubtful.set(marking, clockSets.intern(clockSets.difference(before, news)));
        return super.accept(marking, news);
    }

    @Override
    void tell(BackwardMail mail, int owner, int copy, int marking, int news) {
        mail.send(owner, copy, 0, doubtful.get(marking), news);
    }

    @Override
    void receive(int copy, int layer, int summary, int news) {
        doubtful.set(copy, summary);
        offer(copy, news);
    }
}
