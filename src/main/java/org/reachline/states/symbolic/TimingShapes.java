package org.reachline.states.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.Switch;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.symbolic.marking.Fields;
import org.reachline.states.symbolic.marking.MarkingCodec;
import org.reachline.states.symbolic.marking.PackedWords;

/**
 * Finds the {@link TimingShape}s of one configuration by their keys. One thread uses it at a time.
 *
 * <p>A key has a bit for each timed place, if it is marked, and for each transition that bears on time, if it is enabled.
 * The places and spontaneous transitions are divided into {@link Part}s, each of which gives bits of only one word. The
 * lowest bit of every word is left for a flag, which counts in any of them. Last comes a bit for each set of clocks that switches
 * keep, if such a switch is open and one of the clocks runs.
 */
final class TimingShapes {
    static final int INSTANT = 1;

    private static final int FLAG_BITS = 1;
    private static final int FLAGS = INSTANT;

    final List<Part> parts = new ArrayList<>();
    private final MarkingCodec codec;
    private final int configuration;
    private final IndexedNet net;
    private final List<TimingShape> shapes;
    private final MemoryAccount memory;

    /** Holds the ids, which count from 1. */
    private final KeyTable ids;

    /** Count from the key's start. A place or transition without a bit has 0. */
    private final int[] bitOfPlace;

    private final int[] bitOfTransition;

    /** For each bit, its place, or the complement of its transition. */
    private final IntArrayList meanings = new IntArrayList(new int[FLAG_BITS]);

    /** The places of each set of clocks that switches keep. Their bits follow those that have {@link #meanings}. */
    private final List<List<Integer>> keptClocks;

    /** The bits that still count where no time passes. */
    private final int[] instantMask;

    private final int[] flags = new int[StateSets.CAPACITY];
    private final KeySearches searches;
    private int[] keys = {};

    /** Some timed places and spontaneous transitions of one field. */
    record Part(int word, int[] places, int[] transitions) {}

    /** All configurations list their shapes together. */
    TimingShapes(MarkingCodec codec, int configuration, List<TimingShape> shapes, MemoryAccount memory) {
        this.memory = memory;
        this.codec = codec;
        this.configuration = configuration;
        this.shapes = shapes;
        net = codec.nets().get(configuration);
        bitOfPlace = new int[net.placeCount()];
        bitOfTransition = new int[net.transitionCount()];
        Fields fields = codec.fields(configuration);
        IntArrayList[] byField = new IntArrayList[fields.all().length + 1];
        Arrays.setAll(byField, _ -> new IntArrayList(0));
        for (int place = 0; place < net.placeCount(); place++) {
            if (codec.order().isEverTimed(configuration, place)) {
                byField[fields.of(place).index].add(place);
            }
        }
        for (int transition : net.spontaneous()) {
            int home = MarkingCodec.homeOf(net.transition(transition));
            byField[home < 0 ? byField.length - 1 : fields.of(home).index].add(~transition);
        }
        Arrays.stream(byField).forEach(this::divide);
        keptClocks = codec.nets().switchesFrom(configuration).stream()
                .map(codec.nets()::switchAt)
                .map(this::clocksKeptBy)
                .filter(places -> !places.isEmpty())
                .distinct()
                .toList();
        instantMask = maskOf(IntStream.range(0, net.placeCount()));
        if (net.concurrent()) {
            Arrays.fill(instantMask, ~FLAGS);
            for (int set = 0; set < keptClocks.size(); set++) {
                instantMask[bitOfKept(set) / Integer.SIZE] &= ~(1 << bitOfKept(set));
            }
        }
        searches = new KeySearches(keyWords());
        ids = new KeyTable(keyWords(), 1, memory);
    }

    int keyWords() {
        return Math.max(
                PackedWords.FEWEST,
                Math.ceilDiv(
                        keptClocks.isEmpty() ? meanings.size() : bitOfKept(keptClocks.size() - 1) + 1, Integer.SIZE));
    }

    /** Returns the timed places whose clocks a switch keeps. */
    List<Integer> clocksKeptBy(Switch change) {
        return change.kept().stream()
                .filter(place -> place.keepsClock() && net.stop(place.source()) > 0)
                .map(Switch.KeptPlace::source)
                .sorted()
                .toList();
    }

    /** Returns the bit of some {@link #clocksKeptBy kept clocks}, counted from the key's start, or 0 if they are none. */
    int bitOfKept(List<Integer> clocks) {
        return clocks.isEmpty() ? 0 : bitOfKept(keptClocks.indexOf(clocks));
    }

    private int bitOfKept(int set) {
        int usable = Integer.SIZE - FLAG_BITS;
        int before = meanings.size() - FLAG_BITS * Math.ceilDiv(meanings.size(), Integer.SIZE) + set;
        return before / usable * Integer.SIZE + FLAG_BITS + before % usable;
    }

    /** Returns a marked place's bit within the word of its part. */
    int bitOfPlace(int place) {
        return 1 << bitOfPlace[place];
    }

    /** Returns an enabled transition's bit within the word of its part, or 0 if it has none. */
    int bitOfTransition(int transition) {
        return bitOfTransition[transition] == 0 ? 0 : 1 << bitOfTransition[transition];
    }

    /** Returns a key with the bits of those of some places that have one. */
    int[] maskOf(IntStream places) {
        int[] mask = new int[keyWords()];
        places.filter(place -> bitOfPlace[place] != 0)
                .forEach(place -> mask[bitOfPlace[place] / Integer.SIZE] |= 1 << bitOfPlace[place]);
        return mask;
    }

    /** Finds the shapes of the first {@code count} members of some sources. The keys are those of a {@link TreeWalk}. */
    void find(int[][] columns, StateSets from, int[] members, int count) {
        int words = instantMask.length;
        keys = IntArrays.grow(keys, count * words);
        System.arraycopy(columns[0], 0, flags, 0, count);
        for (int word = 1; word < words; word++) {
            gatherFlags(columns[word], count);
        }
        for (int word = 0; word < words; word++) {
            normalise(columns[word], word, count);
        }
        for (int position = 0; position < count; position++) {
            searches.set(position, ids, keys[position * words], PackedWords.hash(keys, position * words, words));
        }
        searches.fetch(count);
        for (int position = 0; position < count; position++) {
            int slot = searches.find(position, ids, keys, position * words);
            int id = ids.value(slot);
            from.shapeIds[members[position]] = id != 0 ? id : add(slot, position * words);
        }
        searches.end(count);
        for (int position = 0; position < count; position++) {
            TimingShape shape = shapes.get(from.shapeIds[members[position]] - 1);
            from.shapes[members[position]] = shape;
            from.clockHashes[members[position]] = shape.clockHash;
        }
    }

    private void gatherFlags(int[] column, int count) {
        for (int position = 0; position < count; position++) {
            flags[position] |= column[position];
        }
    }

    /** Writes one word of each key with all the flags, and without what does not count. */
    private void normalise(int[] column, int word, int count) {
        int instantBits = instantMask[word] | INSTANT;
        for (int position = 0; position < count; position++) {
            int bits = column[position] | (flags[position] & FLAGS);
            keys[position * instantMask.length + word] = bits & (instantBits | (bits & INSTANT) - 1);
        }
    }

    private int add(int slot, int at) {
        memory.take(Instances.BYTES_EACH);
        shapes.add(decode(at));
        ids.add(slot, keys, at, shapes.size());
        return shapes.size();
    }

    private TimingShape decode(int at) {
        IntArrayList marked = new IntArrayList();
        IntArrayList starters = new IntArrayList();
        BitSet kept = new BitSet();
        for (int word = 0; word < instantMask.length; word++) {
            for (int bits = keys[at + word] & ~FLAGS; bits != 0; bits &= bits - 1) {
                int bit = word * Integer.SIZE + Integer.numberOfTrailingZeros(bits);
                if (bit < meanings.size()) {
                    int meaning = meanings.getInt(bit);
                    (meaning >= 0 ? marked : starters).add(meaning >= 0 ? meaning : ~meaning);
                }
            }
        }
        for (int set = 0; set < keptClocks.size(); set++) {
            if ((keys[at + bitOfKept(set) / Integer.SIZE] & (1 << bitOfKept(set))) != 0) {
                keptClocks.get(set).forEach(kept::set);
            }
        }
        IntArrayList clocks = new IntArrayList();
        int clockHash = 0;
        for (int place : marked.toIntArray()) {
            if (net.stop(place) > 0) {
                clocks.add(codec.order().positions(configuration)[place]);
                clockHash += codec.fields(configuration).clockHashOf(place);
            }
        }
        marked.unstableSort(null);
        clocks.unstableSort(null);
        int[] clockPlaces = clocks.toIntArray();
        for (int clock = 0; clock < clockPlaces.length; clock++) {
            clockPlaces[clock] = codec.order().places(configuration)[clockPlaces[clock]];
        }
        return new TimingShape(
                shapes.size() + 1,
                net,
                configuration,
                keys[at],
                marked.toIntArray(),
                clockPlaces,
                marked.intStream().filter(kept::get).toArray(),
                starters.toIntArray(),
                clockHash);
    }

    /** Makes parts of a field's places and complemented transitions. A field that fits into a word is not divided. */
    private void divide(IntArrayList members) {
        long bits = members.intStream().filter(this::hasBit).count();
        if (bits > Math.floorMod(-meanings.size(), Integer.SIZE)) {
            beginWord();
        }
        int from = 0;
        for (int index = 0; index < members.size(); index++) {
            int member = members.getInt(index);
            if (hasBit(member)) {
                if (meanings.size() % Integer.SIZE == 0) {
                    beginWord();
                }
                (member >= 0 ? bitOfPlace : bitOfTransition)[member >= 0 ? member : ~member] = meanings.size();
                meanings.add(member);
            }
            if (index + 1 == members.size() || (hasBit(member) && meanings.size() % Integer.SIZE == 0)) {
                int[] part = members.subList(from, index + 1).toIntArray();
                parts.add(new Part(
                        (meanings.size() - 1) / Integer.SIZE,
                        IntStream.of(part).filter(one -> one >= 0).toArray(),
                        IntStream.of(part)
                                .filter(one -> one < 0)
                                .map(one -> ~one)
                                .toArray()));
                from = index + 1;
            }
        }
    }

    private void beginWord() {
        meanings.size(Math.ceilDiv(meanings.size(), Integer.SIZE) * Integer.SIZE + FLAG_BITS);
    }

    private boolean hasBit(int member) {
        return member >= 0 || net.concurrent() || !net.isInstant(~member);
    }
}
