package org.reachline.states.words;

import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Sets;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.TimingShape;

/** A task's edges, from and to words. The moves of each marking are those of a {@link SetGraph}. One thread uses it at a time. */
public final class WordGraph {
    /** A few markings that are expanded together. */
    public final StateSets sources;

    /** The words of each source in turn. */
    public final WordList words;

    public final MoveLists moves;

    private final SetGraph graph;
    private final WordRules rules;
    private final WordWaits waits;
    private final WordImages images;
    private final boolean hasCounters;

    /** Where the words of each source begin, and then where those of the last end. */
    private final int[] starts = new int[StateSets.CAPACITY + 1];

    /** The list of each source among the {@link #moves}. */
    private final int[] lists = new int[StateSets.CAPACITY];

    /** The source whose words the waits have. */
    private int open;

    /** Receives what becomes of the sources. */
    public interface Visitor {
        /** Some states of a source are at rest, and some of those may have no step at any moment. */
        void rests(int source, boolean stuck);

        /** One of a source's {@link #moves} has so many edges, at least one. They lead to a list of words, and add so much to the depth of a search. */
        void moves(int source, int move, int depth, long edges, WordList image, ClockFields fields);
    }

    public WordGraph(SetGraph graph, MemoryAccount memory) {
        this.graph = graph;
        sources = graph.newSources(StateSets.CAPACITY);
        words = new WordList(memory);
        rules = new WordRules(graph, memory);
        waits = new WordWaits(graph.codec().nets(), memory);
        images = new WordImages(waits, memory);
        hasCounters = graph.codec().hasCounters();
        moves = new MoveLists(graph, rules, this::passes, memory);
    }

    /** Drops the sources and their words. */
    public void clear() {
        sources.size = 0;
        words.size = 0;
    }

    /** Adds the marking that begins at {@code at} as a source. Its words are those that were listed since the last. */
    public void addSource(int[] markings, int at) {
        sources.add(markings, at, Sets.UNIT);
        starts[sources.size] = words.size;
    }

    public long statesOf(int source) {
        return words.states(starts[source], starts[source + 1]);
    }

    /** Finds all the moves that some state of the sources may have, and perhaps others, with their targets. */
    public void findTargets() {
        open = -1;
        moves.find(sources, lists);
    }

    /** Returns a source's list among the {@link #moves}, once its targets are found. */
    public int listOf(int source) {
        return lists[source];
    }

    /** Its targets are found. */
    public TimingShape shapeOf(int source) {
        return rules.shape(moves.shapeOf(lists[source]));
    }

    /** Returns the work, in which a word that is written quickly counts about 1. Throws {@link org.reachline.states.graph.OutgrownException} if a target does not fit the codec. */
    public long expand(Visitor visitor) {
        findTargets();
        for (int source = 0; source < sources.size; source++) {
            expand(source, visitor);
        }
        return images.takeWork();
    }

    /** Returns how a marking's keys are laid out. */
    public ClockFields fieldsOf(State marking) {
        return rules.fieldsOf(graph.codec().nets().get(marking.configuration()), graph.clockPlaces(marking));
    }

    /** Returns a list with just the word of a state. It lasts until the next is asked for, or sources are expanded. */
    public WordList wordOf(State state) {
        int[] places = graph.clockPlaces(state);
        ClockFields fields = fieldsOf(state);
        return images.wordOf(
                fields,
                fields.pack(fields.parts(), clock -> Math.min(state.clocks()[places[clock]], fields.stops[clock])));
    }

    private void expand(int source, Visitor visitor) {
        int list = lists[source];
        WordTiming timing = open(source, moves.shapeOf(list));
        if (waits.anyAtRest) {
            visitor.rests(source, waits.anyStuck);
        }
        if (timing.hasShortWaits && !moves.hasOpenSwitch(list)) {
            waits.passShortWaits(timing.fields);
        }
        long edges = 0;
        int imaged = -1;
        for (int move = moves.firstMove(list), end = moves.end(list); move < end; move = moves.after(move)) {
            WordAction action = rules.action(moves.actionOf(move));
            if (moves.actionOf(move) != imaged) {
                imaged = moves.actionOf(move);
                edges = images.find(action, timing.instant);
            }
            if (edges > 0) {
                if (hasCounters && moves.noteOf(move) == MoveLists.NO_NOTE) {
                    graph.requireFit(moves.cells, moves.targetOf(move), () -> firstState(source));
                }
                visitor.moves(source, move, action.depth, edges, images.image, action.target);
            }
        }
    }

    private boolean passes(int source, int shape, WordAction action) {
        if (starts[source] == starts[source + 1]) {
            return false;
        }
        open(source, shape);
        return images.anyPasses(action);
    }

    /** Returns one of a source's states. */
    public State firstState(int source) {
        State state = graph.codec().unpack(sources.markings, source * sources.words);
        int bit = Integer.numberOfTrailingZeros(words.masks[starts[source]]);
        int[] places = graph.clockPlaces(state);
        ClockFields fields = fieldsOf(state);
        for (int clock = 0; clock < places.length; clock++) {
            state.clocks()[places[clock]] = fields.valueOf(words, starts[source], bit, clock);
        }
        return state;
    }

    private WordTiming open(int source, int shape) {
        WordTiming timing = rules.timingOf(shape);
        if (open != source) {
            open = source;
            waits.open(rules.shape(shape), timing, words, starts[source], starts[source + 1]);
        }
        return timing;
    }
}
