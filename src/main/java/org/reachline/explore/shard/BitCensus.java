package org.reachline.explore.shard;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.reachline.platform.store.Cbor;

/**
 * A sample of markings, and for each bit how many of their steps change it. Bits are numbered as in a {@link SliceTree}.
 * Not thread-safe.
 */
public record BitCensus(List<long[]> markings, int[] changes) {
    private static final int MOST_MARKINGS = 1 << 11;
    private static final int FEWEST_MARKINGS = 1 << 4;
    private static final int MOST_BITS = 1 << 23;

    /** Costs that differ by less may do so by chance. */
    private static final double NOISE = 1.2;

    /** A part with more than this share of the markings would be sorted again and again, for next to nothing. */
    private static final double LOPSIDED = 0.85;

    /** Most markings pass each of these on their way through the tree. */
    private static final int MOST_CUTS = 512;

    private record Part(int owner, List<long[]> markings) {}

    public static BitCensus empty(int bits) {
        return new BitCensus(new ArrayList<>(), new int[bits]);
    }

    /** Joins some results of {@link #toSample}. Those with no work have no content. */
    public static BitCensus of(List<Sample> samples) {
        List<BitCensus> parts = samples.stream()
                .filter(sample -> sample.work() > 0)
                .map(sample -> Cbor.read(sample.content(), BitCensus.class))
                .toList();
        BitCensus sum = empty(parts.isEmpty() ? 0 : parts.getFirst().changes.length);
        for (BitCensus part : parts) {
            sum.markings.addAll(part.markings);
            for (int bit = 0; bit < part.changes.length; bit++) {
                sum.changes[bit] += part.changes[bit];
            }
        }
        return sum;
    }

    public Sample toSample(int mostMarkings) {
        int count = Math.min(mostMarkings, markings.size());
        List<long[]> kept = IntStream.range(0, count)
                .mapToObj(index -> markings.get(index * markings.size() / count))
                .toList();
        return new Sample(count, Cbor.write(new BitCensus(kept, changes)));
    }

    /** Returns how many markings are enough. */
    public int sampleSize() {
        return Math.clamp(MOST_BITS / changes.length, FEWEST_MARKINGS, MOST_MARKINGS);
    }

    /** Counts the bits in which a step changes one word, which begins at a bit. */
    public void addChange(int firstBit, long changed) {
        for (long rest = changed; rest != 0; rest &= rest - 1) {
            changes[firstBit + Long.numberOfTrailingZeros(rest)]++;
        }
    }

    /**
     * Shares the markings out among some owners, by bits that seldom change. The last owners get nothing if too few
     * markings differ.
     */
    public SliceTree divide(int owners) {
        SliceTree tree = SliceTree.of(0);
        PriorityQueue<Part> parts = new PriorityQueue<>(Comparator.comparingInt(part -> -part.markings.size()));
        parts.add(new Part(0, markings));
        for (int used = 1; used < owners && !parts.isEmpty(); ) {
            Part largest = parts.remove();
            OptionalInt bit = bestBit(largest.markings);
            if (bit.isPresent()) {
                tree = tree.graft(largest.owner, SliceTree.of(bit.getAsInt(), largest.owner, used));
                parts.add(partOf(tree, largest.owner, largest.markings));
                parts.add(partOf(tree, used++, largest.markings));
            }
        }
        boolean lopsided = parts.size() > 1 && parts.element().markings.size() > LOPSIDED * markings.size();
        return lopsided ? evenOut(tree, parts.remove(), parts) : tree;
    }

    /** Where each bit sets only a few markings apart, the other parts take those of many bits, until all are about equal. */
    private SliceTree evenOut(SliceTree lopsided, Part largest, Collection<Part> others) {
        int[] sizes = new int[lopsided.lastOwner() + 1];
        others.forEach(part -> sizes[part.owner] = part.markings.size());
        SliceTree tree = lopsided;
        List<long[]> rest = largest.markings;
        for (int cuts = 0; cuts < MOST_CUTS && rest.size() > markings.size() / sizes.length; cuts++) {
            OptionalInt best = bestBit(rest);
            if (best.isEmpty()) {
                break;
            }
            int bit = best.getAsInt();
            int taker = others.stream()
                    .map(Part::owner)
                    .min(Comparator.comparingInt(owner -> sizes[owner]))
                    .orElseThrow();
            int clear = partOf(SliceTree.of(bit, 0, 1), 0, rest).markings.size();
            tree = tree.graft(
                    largest.owner,
                    2 * clear >= rest.size()
                            ? SliceTree.of(bit, largest.owner, taker)
                            : SliceTree.of(bit, taker, largest.owner));
            List<long[]> kept = partOf(tree, largest.owner, rest).markings;
            sizes[taker] += rest.size() - kept.size();
            rest = kept;
        }
        return tree;
    }

    private static Part partOf(SliceTree tree, int owner, List<long[]> some) {
        return new Part(
                owner,
                some.stream()
                        .filter(marking -> tree.ownerOf(marking, 0) == owner)
                        .toList());
    }

    /** Of about equal bits it takes the highest, since a counter's upper bits all change too seldom to show in a sample. */
    private OptionalInt bestBit(List<long[]> some) {
        int[] ones = new int[changes.length];
        some.forEach(marking -> BitSet.valueOf(marking).stream().forEach(bit -> ones[bit]++));
        double[] costs = IntStream.range(0, ones.length)
                .mapToDouble(bit -> (changes[bit] + 1) / Math.pow((double) ones[bit] * (some.size() - ones[bit]), 2))
                .toArray();
        double least = DoubleStream.of(costs).min().orElse(0);
        return IntStream.range(0, costs.length)
                .filter(bit -> Double.isFinite(least) && costs[bit] <= NOISE * least)
                .max();
    }
}
