package org.reachline.states.words;

import it.unimi.dsi.fastutil.longs.LongArrays;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.clocks.Prefetch;
import org.reachline.states.clocks.Sets;
import org.reachline.states.symbolic.KeySearches;
import org.reachline.states.symbolic.KeyTable;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * Remembers the moves of markings, since words come to a marking many times. A marking's <i>list</i> and each of its moves are named by
 * the index of their first cell, until the next {@link #find}. Moves with one action lie together, and so do those that wait for one clock. One thread uses it at a time.
 */
public final class MoveLists {
    public static final int NO_NOTE = -1;

    // The cells of a list. Its moves follow.
    private static final int SHAPE = 0;
    private static final int EXITS = 1;
    private static final int SWITCHES_INSIDE = 2;
    private static final int END = 3;
    private static final int FIRST_MOVE = 4;

    // The cells of a move.
    private static final int ACTION = 0;
    private static final int STEP = 1;
    private static final int NOTE = 2;
    private static final int TARGET = 3;

    /** It starts afresh at this size, or at a part of the free memory. */
    private static final int MOST_CELLS = 1 << 22;

    private static final int ROOM_PER_CELL = 32;

    /** The targets are read here. */
    public int[] cells = {};

    private final SetGraph graph;
    private final WordRules rules;
    private final MemoryAccount memory;
    private final int words;
    private final KeySearches searches;
    private final KeyTable listOfMarking;
    private final Prefetch prefetch = new Prefetch();
    private final Moves moves;

    // The sources that have no list yet, their indexes among all, and whether their words have had a say in their
    // moves.
    private final StateSets unknown;
    private final int[] origins = new int[StateSets.CAPACITY];
    private final boolean[] dependsOnWords = new boolean[StateSets.CAPACITY];

    // The moves of each of those as a chain that ends with -1, and then those of one in their order.
    private final int[] firstMoves = new int[StateSets.CAPACITY];
    private int[] nextMoves = {};
    private long[] order = {};

    /** That of each of those moves. */
    private int[] actions = {};

    private int used;

    /** Where the last list ends that is remembered. */
    private int remembered = 1;

    /** Tells whether a state of one of the sources passes a moment in an action's guard. */
    interface GuardTest {
        boolean passes(int source, int shape, WordAction action);
    }

    MoveLists(SetGraph graph, WordRules rules, GuardTest test, MemoryAccount memory) {
        this.graph = graph;
        this.rules = rules;
        this.memory = memory;
        words = graph.codec().words();
        searches = new KeySearches(words);
        listOfMarking = new KeyTable(words, WordList.mix(1), memory);
        moves = graph.newMoves();
        unknown = graph.newSources(StateSets.CAPACITY);
        unknown.guardTest = (source, effect) -> {
            dependsOnWords[source] = true;
            int shape = rules.learn(unknown.shape(source));
            return test.passes(origins[source], shape, rules.action(rules.actionOf(shape, effect)));
        };
    }

    /** Returns where the words of a move's target begin among the {@link #cells}. Its counters may have overflowed. */
    public int targetOf(int move) {
        return move + TARGET;
    }

    /** See {@link Moves#step}. */
    public int stepOf(int move) {
        return cells[move + STEP];
    }

    /** Returns what the caller has noted of a move's target, or {@link #NO_NOTE}. */
    public int noteOf(int move) {
        return cells[move + NOTE];
    }

    /** The target fits the codec. */
    public void note(int move, int note) {
        cells[move + NOTE] = note;
    }

    public int firstMove(int list) {
        return list + FIRST_MOVE;
    }

    public int after(int move) {
        return move + TARGET + words;
    }

    /** Returns what comes {@link #after} a list's last move. */
    public int end(int list) {
        return cells[list + END];
    }

    /** Returns how many switches out of the task are open. */
    public int exits(int list) {
        return cells[list + EXITS];
    }

    public boolean hasOpenSwitch(int list) {
        return exits(list) + cells[list + SWITCHES_INSIDE] > 0;
    }

    /** See {@link WordRules#shape}. */
    int shapeOf(int list) {
        return cells[list + SHAPE];
    }

    /** See {@link WordRules#action}. */
    int actionOf(int move) {
        return cells[move + ACTION];
    }

    /** Writes the list of each source. It has all moves that some state of the source may have, and perhaps others. */
    void find(StateSets sources, int[] lists) {
        if (unknown.size > 0 && used > Math.min(MOST_CELLS, memory.roomBytes() / ROOM_PER_CELL)) {
            listOfMarking.removeIf(_ -> true);
            remembered = 1;
        }
        used = remembered;
        for (int source = 0, at = 0; source < sources.size; source++, at += words) {
            searches.set(
                    source, listOfMarking, sources.markings[at], graph.codec().hash(sources.markings, at));
        }
        searches.fetch(sources.size);
        unknown.size = 0;
        for (int source = 0, at = 0; source < sources.size; source++, at += words) {
            lists[source] = listOfMarking.value(searches.find(source, listOfMarking, sources.markings, at));
            if (lists[source] == 0) {
                origins[unknown.size] = source;
                dependsOnWords[unknown.size] = false;
                firstMoves[unknown.size] = -1;
                unknown.add(sources.markings, at, Sets.UNIT);
            }
        }
        searches.end(sources.size);
        if (unknown.size > 0) {
            addUnknown(lists);
        }
        int read = 0;
        for (int source = 0; source < sources.size; source++) {
            read += cells[end(lists[source]) - 1];
        }
        prefetch.use(read);
    }

    private void addUnknown(int[] lists) {
        graph.findMoves(unknown, moves);
        moves.writeTargets(unknown);
        if (order.length < moves.size) {
            order = memory.resize(order, moves.sources.length);
            actions = memory.resize(actions, order.length);
            nextMoves = memory.resize(nextMoves, order.length);
        }
        long needed = used + (long) unknown.size * FIRST_MOVE + (long) moves.size * (TARGET + words);
        if (needed > cells.length) {
            cells = memory.resize(cells, needed + used);
        }
        for (int move = 0; move < moves.size; move++) {
            nextMoves[move] = firstMoves[moves.sources[move]];
            firstMoves[moves.sources[move]] = move;
        }
        for (int source = 0, at = 0; source < unknown.size; source++, at += words) {
            int list = add(source);
            lists[origins[source]] = list;
            int slot = listOfMarking.find(unknown.markings, at);
            if (!dependsOnWords[source] && listOfMarking.value(slot) == 0) {
                listOfMarking.add(slot, unknown.markings, at, list);
                remembered = used;
            }
        }
    }

    private int add(int source) {
        int list = used;
        cells[list + SHAPE] = rules.learn(unknown.shape(source));
        cells[list + EXITS] = unknown.exits(source);
        cells[list + SWITCHES_INSIDE] = unknown.switchesInside(source) ? 1 : 0;
        int count = 0;
        for (int move = firstMoves[source]; move >= 0; move = nextMoves[move]) {
            actions[move] = rules.actionOf(shapeOf(list), moves.effects[move]);
            int rank =
                    Integer.rotateRight(rules.action(actions[move]).firstWindow.shift(), Byte.SIZE) + actions[move];
            order[count++] = (long) rank << Integer.SIZE | move;
        }
        LongArrays.quickSort(order, 0, count);
        used = firstMove(list);
        for (int index = 0; index < count; index++, used = after(used)) {
            int move = (int) order[index];
            cells[used + ACTION] = actions[move];
            cells[used + STEP] = moves.step(move);
            cells[used + NOTE] = NO_NOTE;
            PackedWords.copy(moves.targets, move * words, cells, targetOf(used), words);
        }
        cells[list + END] = used;
        return list;
    }
}
