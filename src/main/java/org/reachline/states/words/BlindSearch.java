package org.reachline.states.words;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import org.reachline.model.State;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.marking.MarkingCodec;

/**
 * Searches depth first, and is blind to most clocks: it takes a state for known if it has met one that differs only
 * in those. So it soon runs out of ordinary states, and reaches those that only long runs of extreme timing lead to. A random walk
 * never does. Every state that it gives is reachable. One thread uses it at a time.
 *
 * <p>It gets far only if it sees the clocks that drift against each other, such as those of a feeder and of the slowest station. Each further
 * clock multiplies its way there. So it sees the ticks, and mostly just two others at random. A wrong pair soon runs out of states.
 */
public final class BlindSearch implements WordGraph.Visitor {
    private static final int FIRST_SLOTS = 1 << 12;
    private static final int MOST_SLOTS = 1 << 20;
    private static final int SLOTS_PER_STATE = 16;
    private static final int ODDS_OF_A_FURTHER_CLOCK = 4;
    private static final int STACK_LONGS = 1 << 18;

    /** Of a move's further words, only the last is taken. */
    private static final int MOST_WORDS = 8;

    private final MarkingCodec codec;
    private final WordGraph graph;
    private final MemoryAccount memory;
    private final SplittableRandom random;
    private final int[] marking;

    /** Each is the words of a marking, then a mask with one bit, and then a key. */
    private final Deque<long[]> open = new ArrayDeque<>();

    private final List<long[]> found = new ObjectArrayList<>();

    /** By the number of some {@link ClockFields}, the bits of a key that it sees. */
    private final ObjectArrayList<long[]> visible = new ObjectArrayList<>();

    /** Fingerprints of the states that it has met. A later one takes the place of an earlier one. */
    private int[] met;

    private long metStates;

    // The clocks that it has met but for the ticks, and those that it sees. Fields name no places, so a clock is named
    // by its stop, and
    // by how many with that stop come before it.
    private final LongArrayList names = new LongArrayList();
    private final LongOpenHashSet knownNames = new LongOpenHashSet();
    private final LongOpenHashSet seenNames = new LongOpenHashSet();

    /** Makes the fingerprints of each start differ from those of the last. */
    private long salt;

    public BlindSearch(MarkingCodec codec, MemoryAccount memory, long seed) {
        this.codec = codec;
        this.memory = memory;
        graph = new WordGraph(new SetGraph(codec, memory), memory);
        random = new SplittableRandom(seed);
        marking = new int[codec.words()];
        met = memory.newInts(FIRST_SLOTS);
    }

    /**
     * Expands the next state, and returns the work. When none is left it starts again, blind to other clocks. It throws what {@link
     * WordGraph#expand} and the memory do.
     */
    public long advance() {
        if (open.isEmpty()) {
            startAgain();
        }
        long[] state = open.pop();
        for (int word = 0; word < marking.length; word++) {
            marking[word] = (int) state[word];
        }
        int parts = state.length - marking.length - 1;
        graph.clear();
        graph.words.makeRoom(parts, 1);
        graph.words.masks[graph.words.size++] = (int) state[marking.length];
        for (int part = 0; part < parts; part++) {
            graph.words.keys[part][0] = state[marking.length + 1 + part];
        }
        graph.addSource(marking, 0);
        long work = graph.expand(this);
        Collections.shuffle(found, random);
        for (int index = 0; index < found.size(); index++) {
            open.push(found.get(index));
        }
        found.clear();
        while (open.size() > 1 + STACK_LONGS / state.length) {
            open.removeLast();
        }
        return work;
    }

    /** Returns the state that was expanded last. */
    public State state() {
        return graph.firstState(0);
    }

    @Override
    public void rests(int source, boolean stuck) {}

    @Override
    public void moves(int source, int move, int depth, long edges, WordList image, ClockFields fields) {
        int at = graph.moves.targetOf(move);
        long[] seen = visibleOf(fields);
        long markingHash = codec.hash(graph.moves.cells, at) + salt;
        for (int word = 0;
                word < image.size;
                word = word < MOST_WORDS ? word + 1 : Math.max(word + 1, image.size - 1)) {
            for (int bits = image.masks[word]; bits != 0; bits &= bits - 1) {
                int bit = Integer.numberOfTrailingZeros(bits);
                long hash = markingHash;
                for (int part = 0; part < seen.length; part++) {
                    long key = image.keys[part][word];
                    hash = HashCommon.murmurHash3(hash + ((key + bit * fields.running(part, key)) & seen[part]));
                }
                if (meets(hash)) {
                    found.add(stateOf(graph.moves.cells, at, image, word, 1 << bit, seen.length));
                }
            }
        }
    }

    private long[] stateOf(int[] markings, int at, WordList words, int word, int mask, int parts) {
        long[] state = new long[marking.length + 1 + parts];
        for (int index = 0; index < marking.length; index++) {
            state[index] = markings[at + index];
        }
        state[marking.length] = mask;
        for (int part = 0; part < parts; part++) {
            state[marking.length + 1 + part] = words.keys[part][word];
        }
        return state;
    }

    private void startAgain() {
        salt = random.nextLong();
        seenNames.clear();
        while (seenNames.size() < names.size()
                && (seenNames.size() < 2 || random.nextInt(ODDS_OF_A_FURTHER_CLOCK) == 0)) {
            seenNames.add(names.getLong(random.nextInt(names.size())));
        }
        visible.clear();
        List<Integer> entries = codec.nets().task().entries();
        State entry = codec.nets().declared(entries.get(random.nextInt(entries.size())));
        WordList word = graph.wordOf(entry);
        open.push(stateOf(
                codec.pack(entry),
                0,
                word,
                0,
                word.masks[0],
                graph.fieldsOf(entry).parts()));
    }

    private long[] visibleOf(ClockFields fields) {
        while (visible.size() <= fields.number) {
            visible.add(null);
        }
        if (visible.get(fields.number) == null) {
            Long2IntOpenHashMap earlier = new Long2IntOpenHashMap();
            visible.set(fields.number, fields.pack(fields.parts(), clock -> {
                long name = fields.stops[clock] << Integer.SIZE | earlier.addTo(fields.stops[clock], 1);
                boolean isTick = fields.stops[clock] <= WordAction.LONGEST_TICK;
                if (!isTick && knownNames.add(name)) {
                    names.add(name);
                }
                return isTick || seenNames.contains(name) ? fields.maskOf[clock] : 0;
            }));
        }
        return visible.get(fields.number);
    }

    /** Returns whether the state with a hash seems new. */
    private boolean meets(long hash) {
        int slot = (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(met.length)));
        boolean isNew = met[slot] != (int) hash;
        met[slot] = (int) hash;
        if (isNew && ++metStates * SLOTS_PER_STATE > met.length && met.length < MOST_SLOTS) {
            doubleSlots();
        }
        return isNew;
    }

    /** A fingerprint does not tell which half of its slot it belongs to, so it goes to both. */
    private void doubleSlots() {
        int[] fewer = met;
        met = memory.newInts(2L * fewer.length);
        Arrays.setAll(met, slot -> fewer[slot / 2]);
        memory.free(fewer);
    }
}
