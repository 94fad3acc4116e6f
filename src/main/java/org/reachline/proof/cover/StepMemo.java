package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Transition;
import org.reachline.semantics.step.IndexedNet;

/**
 * Remembers the steps that begin with one enabled transition. They depend only on the places that what it may force takes from or tests, so
 * many markings share them. One thread uses it at a time.
 */
final class StepMemo {
    /** A transition that reaches most of the line seldom meets the same tokens again. */
    private static final int MOST_ENTRIES = 4096;

    private final long[] read;
    private final boolean keysFit;
    private final SearchMeter meter;
    private final Long2ObjectMap<CoverMove[]> steps = new Long2ObjectOpenHashMap<>(1);

    /** @param placeCount that of the cover. The net's further places always have their token. */
    StepMemo(IndexedNet net, int starter, MarkingFields fields, int placeCount, SearchMeter meter) {
        this.meter = meter;
        BitSet places = new BitSet();
        net.cascade(starter).stream()
                .filter(forced -> forced != starter)
                .mapToObj(net::transition)
                .flatMapToInt(forced -> IntStream.concat(
                        forced.takes().stream().mapToInt(Transition.Take::place), forced.testedPlaces()))
                .filter(place -> place < placeCount)
                .forEach(places::set);
        read = fields.bitsOf(places);
        keysFit = Arrays.stream(read).map(Long::bitCount).sum() <= Long.SIZE;
        meter.charge(4 * SearchMeter.OBJECT_BYTES + SearchMeter.bytesOfInts(2L * read.length));
    }

    CoverMove @Nullable [] get(long[] marking) {
        return steps.get(keyOf(marking));
    }

    void put(long[] marking, CoverMove[] found) {
        if (keysFit && steps.size() < MOST_ENTRIES) {
            meter.charge(SearchMeter.OBJECT_BYTES + SearchMeter.bytesOfInts(found.length));
            steps.put(keyOf(marking), found);
        }
    }

    private long keyOf(long[] marking) {
        long key = 0;
        for (int word = 0; word < read.length; word++) {
            if (read[word] != 0) {
                key = key << Long.bitCount(read[word]) | Long.compress(marking[word], read[word]);
            }
        }
        return key;
    }
}
