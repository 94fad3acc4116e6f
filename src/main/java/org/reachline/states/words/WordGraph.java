package org.reachline.states.words;

import java.util.Arrays;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Sets;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;

/** A task's edges, from and to words. The moves of each marking are those of a {@link SetGraph}. One thread uses it at a time. */
public final class WordGraph {
    /** A few markings that are expanded together. */
    public final StateSets sources;

    /** The words of each source in turn. */
    public final WordList words;

    public final Moves moves;

    private final SetGraph graph;
    private final MemoryAccount memory;
    private final WordRules rules;
    private final WordWaits waits;
    private final WordImages images;
    private final boolean hasCounters;

    /** Where the words of each source begin, and then where those of the last end. */
    private final int[] starts = new int[StateSets.CAPACITY + 1];

    // The moves of each source as a list that ends with -1.
    private final int[] firstMoves = new int[StateSets.CAPACITY];
    private int[] nextMoves = {};

    private WordAction[] actions = {};

    /** The source whose words the waits have. */
    private int open;

    /** Receives what becomes of the sources. */
    public interface Visitor {
        /** Some states of a source are at rest, and some of those may have no step at any moment. */
        void rests(int source, boolean stuck);

        /** One of the {@link #moves} has so many edges, at least one. They lead to a list of words, and add so much to the depth of a search. */
        void moves(int move, int depth, long edges, WordList image, ClockFields fields);
    }

    public WordGraph(SetGraph graph, MemoryAccount memory) {
        this.graph = graph;
        this.memory = memory;
        sources = graph.newSources(StateSets.CAPACITY);
        words = new WordList(memory);
        moves = graph.newMoves();
        rules = new WordRules(graph, memory);
        waits = new WordWaits(graph.codec().nets(), memory);
        images = new WordImages(waits, memory);
        hasCounters = graph.codec().hasCounters();
        sources.guardTest = (source, effect) -> {
            open(source);
            return images.anyPasses(rules.actionOf(sources.shape(source), effect));
        };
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
        graph.findMoves(sources, moves);
        moves.writeTargets(sources);
    }

    /** Returns the work, in which a word that is written quickly counts about 1. Throws {@link org.reachline.states.graph.OutgrownException} if a target does not fit the codec. */
    public long expand(Visitor visitor) {
        findTargets();
        boolean overflows = hasCounters && graph.codec().anyOverflows(moves.targets, moves.size);
        listMovesBySource();
        for (int source = 0; source < sources.size; source++) {
            expand(source, overflows, visitor);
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

    private void listMovesBySource() {
        if (nextMoves.length < moves.size) {
            nextMoves = memory.resize(nextMoves, moves.sources.length);
            actions = new WordAction[nextMoves.length];
        }
        Arrays.fill(firstMoves, 0, sources.size, -1);
        for (int move = 0; move < moves.size; move++) {
            actions[move] = rules.actionOf(sources.shape(moves.sources[move]), moves.effects[move]);
            nextMoves[move] = firstMoves[moves.sources[move]];
            firstMoves[moves.sources[move]] = move;
        }
    }

    private void expand(int source, boolean overflows, Visitor visitor) {
        WordTiming timing = open(source);
        if (waits.anyAtRest) {
            visitor.rests(source, waits.anyStuck);
        }
        for (int first = firstMoves[source]; first >= 0; first = nextMoves[first]) {
            WordAction action = actions[first];
            long edges = images.find(action, timing.instant);
            // The other moves with this action have the same image, and leave the list.
            for (int move = first, before = first; move >= 0; move = nextMoves[move]) {
                if (actions[move] != action) {
                    before = move;
                    continue;
                }
                nextMoves[before] = nextMoves[move];
                if (edges > 0) {
                    if (overflows) {
                        graph.requireFit(sources, moves, move, () -> firstState(source));
                    }
                    visitor.moves(move, action.depth, edges, images.image, action.target);
                }
            }
        }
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

    private WordTiming open(int source) {
        WordTiming timing = rules.timingOf(sources.shape(source));
        if (open != source) {
            open = source;
            waits.open(sources.shape(source), timing, words, starts[source], starts[source + 1]);
        }
        return timing;
    }
}
