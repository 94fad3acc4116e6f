package org.reachline.explore.backward;

import static org.reachline.explore.backward.MarkingGraph.PAIR;
import static org.reachline.states.clocks.Sets.EMPTY;
import static org.reachline.states.symbolic.MovePreimages.EVERYTHING;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.property.MoveFilter;
import org.reachline.states.clocks.BackwardSets;
import org.reachline.states.clocks.ClockSets;
import org.reachline.states.symbolic.LabelledSets;
import org.reachline.states.symbolic.MovePreimages;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;

/**
 * One owner's part of a search that runs backwards through the counted states. One thread uses it at a time.
 *
 * <p>A marking has <i>pending</i> states. When its turn comes, those that are <i>news</i> are followed back along every move that enters
 * it, and sent to its subscribers, where they are pending in their copies. The pass is over when nothing is pending anywhere.
 * The order matters for speed only.
 */
abstract class BackwardPass implements ClockSets.Roots {
    final MarkingGraph markings;
    final MovePreimages preimages;
    final ClockSets diagrams;
    final BackwardSets backward;

    private final MoveLabels labels;
    final BitSet barred;
    private final LabelledSets sets;
    private final MemoryAccount memory;
    private final List<int[]> columns = new ArrayList<>();
    private final int[] pending;

    // The own markings, and the copies, that have pending states.
    private final Turns own;
    private final IntRing copies;

    /** How many own markings may still have their turn in this round, or -1 if that is yet to be fixed. */
    private int turnsLeft = Integer.MAX_VALUE;

    /** What all passes of an owner work on, who has some share of the shards. */
    record Ground(
            SetGraph graph,
            MarkingGraph markings,
            MovePreimages preimages,
            MoveLabels labels,
            Moves moves,
            double share,
            MemoryAccount memory) {
        boolean ownsAll() {
            return share == 1;
        }

        MoveFilter steps() {
            return MoveFilter.stepsOf(graph.codec().nets().task().model());
        }
    }

    /** What a pass sends to other owners. */
    interface Mail {
        /**
         * Takes interned news for a copy that another owner has. The summary is an interned set that the subscriber needs
         * besides, and the layer is a number whose meaning is up to the pass.
         */
        void send(int owner, int copy, int layer, int summary, int news);

        /** Names a copy's marking to its owner. */
        void name(int copy);
    }

    /**
     * It follows only the moves that a filter takes.
     *
     * @param passable the states that its paths pass, if it is worth a search to give them their turns {@link TargetsFirst}
     */
    BackwardPass(Ground ground, MoveFilter filter, @Nullable IntUnaryOperator passable) {
        labels = ground.labels();
        barred = labels.barredBy(filter);
        markings = ground.markings();
        preimages = ground.preimages();
        sets = ground.graph().sets();
        diagrams = sets.diagrams();
        backward = diagrams.backward();
        memory = ground.memory();
        pending = newColumn();
        own = passable == null
                ? new IntRing(markings.ownCount(), memory)
                : turnsOf(marking -> passable.applyAsInt(marking) != EMPTY, ground.ownsAll());
        copies = new IntRing(markings.count() - markings.ownCount(), memory);
    }

    private Turns turnsOf(IntPredicate passable, boolean ownsAll) {
        return ownsAll
                ? new TargetsFirst(markings, passable, this::takes, memory)
                : new PatientTurns(markings, passable, this::takes, memory);
    }

    /** Does a small part of the work that comes before {@link #begin}, and returns whether more is left. */
    final boolean prepare() {
        return own.prepare();
    }

    /** Is called for each own marking before any has its turn. */
    abstract void begin(int marking);

    /** Takes the pending states of an own marking, and returns the news, interned. */
    int accept(int marking, int states) {
        return states;
    }

    /** Follows the news of a target back along a move. */
    void follow(int source, int effect, int target, int news) {}

    /** Returns the set of an own marking, once the pass is over. */
    abstract int result(int marking);

    /** Tells a subscriber the news of an own marking that has just had its turn. */
    void tell(Mail mail, int owner, int copy, int marking, int news) {
        mail.send(owner, copy, 0, EMPTY, news);
    }

    void receive(int copy, int layer, int summary, int news) {
        offer(copy, news);
    }

    /** Returns an empty set for each marking and copy. They last through collections, and so must be interned. */
    final int[] newColumn() {
        columns.add(memory.newInts(markings.count()));
        return columns.getLast();
    }

    /** Adds to the pending states of a marking or copy. They may be {@link MovePreimages#EVERYTHING} for a copy. */
    final void offer(int marking, int states) {
        if (states == EMPTY) {
            return;
        }
        int known = pending[marking];
        if (known == EMPTY) {
            (marking < markings.ownCount() ? own : copies).add(marking);
            pending[marking] = diagrams.intern(states);
        } else {
            pending[marking] = known == EVERYTHING || states == EVERYTHING ? EVERYTHING : sets.union(known, states);
        }
    }

    final int pending(int marking) {
        return pending[marking];
    }

    final int pendingCount() {
        return own.size() + copies.size();
    }

    /**
     * Until the next round, only the copies have turns, and then the own markings that are pending after those. So news go one
     * move back in each round, whoever owns their markings, and those that meet in a marking are followed together.
     */
    final void beginRound() {
        turnsLeft = -1;
    }

    final boolean canAdvance() {
        return copies.size() > 0 || (own.size() > 0 && turnsLeft != 0);
    }

    /** Gives the next marking with pending states its turn, and returns how many moves it has looked at. */
    final int advance(Mail mail) {
        if (copies.size() == 0 && turnsLeft != Integer.MAX_VALUE) {
            turnsLeft = (turnsLeft < 0 ? own.size() : turnsLeft) - 1;
        }
        int marking = (copies.size() > 0 ? copies : own).remove();
        if (marking == Turns.NONE) {
            return 0;
        }
        own.hadTurn(marking);
        int states = pending[marking];
        pending[marking] = EMPTY;
        return takeTurn(marking, states, mail);
    }

    int takeTurn(int marking, int states, Mail mail) {
        int news = states;
        if (marking < markings.ownCount()) {
            news = accept(marking, news);
            MarkingGraph.Lists subscribers = markings.subscribers();
            int[] cells = subscribers.cells();
            for (int at = subscribers.first()[marking];
                    news != EMPTY && at < subscribers.first()[marking + 1];
                    at += PAIR) {
                tell(mail, cells[at], cells[at + 1], marking, news);
            }
        }
        MarkingGraph.Lists entering = markings.entering();
        int first = entering.first()[marking];
        int limit = news == EMPTY ? first : entering.first()[marking + 1];
        for (int at = first; at < limit; at += PAIR) {
            int label = entering.cells()[at + 1];
            if (takes(label)) {
                follow(entering.cells()[at], effectOf(label), marking, news);
            }
        }
        return (limit - first) / PAIR;
    }

    /** Whether a path may take the moves with this label. */
    final boolean takes(int label) {
        return !barred.get(label);
    }

    final int effectOf(int label) {
        return labels.effectOf(label);
    }

    final int sources(int marking, int set, int effect, int targets) {
        return preimages.sources(set, markings.shapeOf(marking), effect, targets, MovePreimages.Delay.ANY);
    }

    @Override
    public void update(IntUnaryOperator keep) {
        columns.forEach(column -> IntColumn.update(column, keep));
    }

    void free() {
        columns.forEach(memory::free);
        own.free();
        copies.free();
    }
}
