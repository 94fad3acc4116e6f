package org.reachline.symbolic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.semantics.Net;
import org.reachline.symbolic.marking.Fields;
import org.reachline.symbolic.marking.MarkingCodec;

/**
 * Finds the {@link Shape}s of one configuration by their keys. One thread uses it at a time.
 *
 * <p>A key is a header of the configuration and flags, and then a bit for each timed place, if it is marked, and for each
 * transition that bears on time, if it is enabled. The places and spontaneous transitions are divided into {@link Part}s,
 * each of which gives bits of only one word.
 */
final class Shapes {
    static final int INSTANT = 1;
    static final int EVERY_MOMENT = 2;
    static final int FLAG_BITS = 2;

    final List<Part> parts = new ArrayList<>();
    private final MarkingCodec codec;
    private final int configuration;
    private final Net net;
    private final Instances<Shape> shapes;

    /** Count from the key's start. A place or transition without a bit has 0. */
    private final int[] bitOfPlace;

    private final int[] bitOfTransition;

    /** For each bit, its place, or the complement of its transition. */
    private final IntArrayList meanings = new IntArrayList(new int[Integer.SIZE]);

    private final int[] placeMask;

    /** Some timed places and spontaneous transitions of one field. */
    record Part(int word, int[] places, int[] transitions) {}

    /** All configurations number their shapes in one table. */
    Shapes(MarkingCodec codec, int configuration, Instances<Shape> shapes) {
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
        placeMask = maskOf(IntStream.range(0, net.placeCount()));
    }

    int keyWords() {
        return Math.ceilDiv(meanings.size(), Integer.SIZE);
    }

    int header() {
        return configuration << FLAG_BITS;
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

    /** Returns the shape of the key that begins at {@code at}, which it may change. */
    Shape find(int[] keys, int at) {
        if ((keys[at] & INSTANT) != 0) {
            keys[at] &= ~EVERY_MOMENT;
            for (int word = 1; word < placeMask.length && !net.concurrent(); word++) {
                keys[at + word] &= placeMask[word];
            }
        }
        Shape known = shapes.find(keys, at, placeMask.length);
        return known != null ? known : shapes.add(decode(keys, at));
    }

    private Shape decode(int[] keys, int at) {
        IntArrayList marked = new IntArrayList();
        IntArrayList starters = new IntArrayList();
        for (int word = 1; word < placeMask.length; word++) {
            for (int bits = keys[at + word]; bits != 0; bits &= bits - 1) {
                int meaning = meanings.getInt(word * Integer.SIZE + Integer.numberOfTrailingZeros(bits));
                (meaning >= 0 ? marked : starters).add(meaning >= 0 ? meaning : ~meaning);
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
        return new Shape(
                shapes.nextId(), net, keys[at], marked.toIntArray(), clockPlaces, starters.toIntArray(), clockHash);
    }

    /** Makes parts of a field's places and complemented transitions. A field that fits into a word is not divided. */
    private void divide(IntArrayList members) {
        long bits = members.intStream().filter(this::hasBit).count();
        if (bits > Math.floorMod(-meanings.size(), Integer.SIZE)) {
            meanings.size(keyWords() * Integer.SIZE);
        }
        int from = 0;
        for (int index = 0; index < members.size(); index++) {
            int member = members.getInt(index);
            if (hasBit(member)) {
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

    private boolean hasBit(int member) {
        return member >= 0 || net.concurrent() || !net.isInstant(~member);
    }
}
