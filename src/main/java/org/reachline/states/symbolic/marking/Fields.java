package org.reachline.states.symbolic.marking;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.semantics.step.Net;

/** The fields of one configuration's packed markings. Immutable; callers do not change its arrays. */
public final class Fields {
    private final Field[] all;
    private final Field[] counters;
    private final Field[] ofPlace;
    private final int[] indexInField;
    private final int[] clockHashOfPlace;
    private final Field[] timed;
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

    /** The first word begins with {@code reservedBits} for something else. */
    Fields(
            Net net,
            int configuration,
            PlaceOrder order,
            List<Component> components,
            int reservedBits,
            CounterBits counterBits) {
        List<Wish> wishes = new ArrayList<>();
        for (Component component : components) {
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
        counters = Arrays.stream(all).filter(Field::isCounter).toArray(Field[]::new);
        ofPlace = new Field[net.placeCount()];
        indexInField = new int[net.placeCount()];
        for (Field field : all) {
            for (int index = 0; index < field.places.length; index++) {
                ofPlace[field.places[index]] = field;
                indexInField[field.places[index]] = index;
            }
        }
        clockHashOfPlace = new int[net.placeCount()];
        Arrays.setAll(
                clockHashOfPlace,
                place -> net.stop(place) == 0 ? 0 : HashCommon.murmurHash3(order.classOf(configuration, place) + 1));
        timed = Arrays.stream(all)
                .filter(field -> IntStream.of(field.places).anyMatch(place -> net.stop(place) > 0))
                .toArray(Field[]::new);
        clockHashes = Arrays.stream(timed).map(this::clockHashesOf).toArray(long[][]::new);
    }

    static int bitsFor(long largest) {
        return Long.SIZE - Long.numberOfLeadingZeros(largest);
    }

    public Field[] all() {
        return all;
    }

    public Field[] counters() {
        return counters;
    }

    public Field of(int place) {
        return ofPlace[place];
    }

    /** The marking's words begin at {@code at}. */
    public int tokens(int[] markings, int at, int place) {
        return ofPlace[place].tokens(ofPlace[place].valueIn(markings, at), indexInField[place]);
    }

    /** Returns a number of tokens that a place does not exceed in any packed marking. */
    public long mostTokens(int place) {
        Field field = ofPlace[place];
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

    private long[] clockHashesOf(Field field) {
        return field.tabulate(value -> {
            int hash = 0;
            for (int index = 0; index < field.places.length; index++) {
                hash += field.tokens(value, index) > 0 ? clockHashOfPlace[field.places[index]] : 0;
            }
            return hash;
        });
    }

    /** Puts each field, the widest first, into the first word that has room for it. */
    private static Field[] place(List<Wish> wishes, IntArrayList usedBits) {
        wishes.sort(Comparator.comparingInt(Wish::bits).reversed());
        Field[] fields = new Field[wishes.size()];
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
            fields[index] = new Field(index, bit, wish.width(), wish.places(), wish.states());
        }
        return fields;
    }
}
