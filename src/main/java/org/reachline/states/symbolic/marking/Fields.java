package org.reachline.states.symbolic.marking;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.semantics.step.IndexedNet;

/** The fields of one configuration's packed markings. Immutable; callers do not change its arrays. */
public final class Fields {
    private final MarkingField[] all;
    private final MarkingField[] counters;
    private final MarkingField[] ofPlace;
    private final int[] indexInField;
    private final int[] clockHashOfPlace;
    private final MarkingField[] timed;
    private final long[][] clockHashes;
    private final int words;

    /** Tells the width of a counter. */
    interface CounterBits {
        int of(int placeClass, LocalStates component, int indexInComponent);
    }

    private record Wish(int width, int[] places, @Nullable LocalStates states) {
        int bits() {
            return states == null ? width + 1 : width;
        }
    }

    /** The first word begins with {@code reservedBits} for something else. The {@link #clockHash} leaves out the {@code unhashed} places. */
    Fields(
            IndexedNet net,
            int configuration,
            PlaceOrder order,
            List<PlaceComponent> components,
            int reservedBits,
            List<Integer> unhashed,
            CounterBits counterBits) {
        List<Wish> wishes = new ArrayList<>();
        for (PlaceComponent component : components) {
            int[] places = component.places().getOrDefault(configuration, new int[0]);
            LocalStates states = component.states();
            if (states.isComplete()) {
                wishes.add(new Wish(bitsFor(states.size() - 1), places, states));
                continue;
            }
            for (int index = 0; index < places.length; index++) {
                int width = counterBits.of(order.classOf(configuration, places[index]), states, index);
                wishes.add(new Wish(width, new int[] {places[index]}, null));
            }
        }
        IntArrayList usedBits = IntArrayList.of(reservedBits);
        all = place(wishes, usedBits);
        words = usedBits.size();
        counters = Arrays.stream(all).filter(MarkingField::isCounter).toArray(MarkingField[]::new);
        ofPlace = new MarkingField[net.placeCount()];
        indexInField = new int[net.placeCount()];
        for (MarkingField field : all) {
            for (int index = 0; index < field.places.length; index++) {
                ofPlace[field.places[index]] = field;
                indexInField[field.places[index]] = index;
            }
        }
        clockHashOfPlace = new int[net.placeCount()];
        Arrays.setAll(
                clockHashOfPlace,
                place -> net.stop(place) == 0 || unhashed.contains(place)
                        ? 0
                        : HashCommon.murmurHash3(order.classOf(configuration, place) + 1));
        timed = Arrays.stream(all)
                .filter(field -> IntStream.of(field.places).anyMatch(place -> net.stop(place) > 0))
                .toArray(MarkingField[]::new);
        clockHashes = Arrays.stream(timed).map(this::clockHashesOf).toArray(long[][]::new);
    }

    static int bitsFor(long largest) {
        return Long.SIZE - Long.numberOfLeadingZeros(largest);
    }

    public MarkingField[] all() {
        return all;
    }

    public MarkingField[] counters() {
        return counters;
    }

    public MarkingField of(int place) {
        return ofPlace[place];
    }

    /** The marking's words begin at {@code at}. */
    public int tokens(int[] markings, int at, int place) {
        return ofPlace[place].tokens(ofPlace[place].valueIn(markings, at), indexInField[place]);
    }

    /** Returns a number of tokens that a place does not exceed in any packed marking. */
    public long mostTokens(int place) {
        MarkingField field = ofPlace[place];
        return field.isCounter()
                ? field.mask
                : Arrays.stream(field.tabulate(value -> field.tokens(value, indexInField[place])))
                        .max()
                        .orElseThrow();
    }

    /** Returns what a place adds to the {@link #clockHash} while it is marked. */
    public int clockHashOf(int place) {
        return clockHashOfPlace[place];
    }

    /** Returns the sum of a random number for each marked timed place, which is the same wherever it is kept. */
    int clockHash(int[] markings, int at) {
        long hash = 0;
        for (int index = 0; index < timed.length; index++) {
            long[] hashes = clockHashes[index];
            hash += hashes[Math.min(timed[index].valueIn(markings, at), hashes.length - 1)];
        }
        return (int) hash;
    }

    int indexInField(int place) {
        return indexInField[place];
    }

    int words() {
        return words;
    }

    private long[] clockHashesOf(MarkingField field) {
        return field.tabulate(value -> {
            int hash = 0;
            for (int index = 0; index < field.places.length; index++) {
                hash += field.tokens(value, index) > 0 ? clockHashOfPlace[field.places[index]] : 0;
            }
            return hash;
        });
    }

    /** Puts each field, the widest first, into the first word that has room for it. */
    private static MarkingField[] place(List<Wish> wishes, IntArrayList usedBits) {
        wishes.sort(Comparator.comparingInt(Wish::bits).reversed());
        MarkingField[] fields = new MarkingField[wishes.size()];
        int word = 0;
        for (int index = 0; index < fields.length; index++) {
            Wish wish = wishes.get(index);
            word = index > 0 && wishes.get(index - 1).bits() == wish.bits() ? word : 0;
            while (word < usedBits.size() && usedBits.getInt(word) + wish.bits() > Integer.SIZE) {
                word++;
            }
            usedBits.size(Math.max(usedBits.size(), word + 1));
            int bit = wish.bits() == 0 ? 0 : word * Integer.SIZE + usedBits.getInt(word);
            usedBits.set(word, usedBits.getInt(word) + wish.bits());
            fields[index] = new MarkingField(index, bit, wish.width(), wish.places(), wish.states());
        }
        return fields;
    }
}
