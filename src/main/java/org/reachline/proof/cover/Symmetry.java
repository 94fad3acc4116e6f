package org.reachline.proof.cover;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.ordering.Orders;

/**
 * Lets one marking of a cover stand for all that its swaps turn it into. It sorts a marking by swapping for as long as that makes it smaller,
 * and numbers the {@link CoverRenaming}s that this takes. Markings that could be one may stay apart, which only costs time. One thread uses it at a time.
 */
final class Symmetry {
    /** The number of the renaming that changes nothing. */
    static final int IDENTITY = 0;

    private static final int UNKNOWN = -1;

    final List<CoverRenaming> swaps;
    final SearchMeter meter;

    /** By swap, the lower place of each pair that it exchanges, in ascending order. */
    private final int[][] lowerPlaces;

    private final List<CoverRenaming> renamings = new ArrayList<>();
    private final Map<List<Integer>, Integer> numbers = new HashMap<>();

    /** By renaming, the old place for each new one. */
    private final List<int[]> oldPlaces = new ArrayList<>();

    /** By renaming and then by swap, the number of the two in a row. */
    private final IntArrayList products = new IntArrayList();

    Symmetry(CoverNet net, List<CoverRenaming> swaps, SearchMeter meter) {
        this.swaps = swaps;
        this.meter = meter;
        swaps.forEach(swap -> meter.charge(bytesOf(swap)));
        lowerPlaces = swaps.stream()
                .map(swap -> IntStream.range(0, net.placeCount())
                        .filter(place -> place < swap.places()[place])
                        .toArray())
                .toArray(int[][]::new);
        numberOf(CoverRenaming.identityOf(net));
    }

    boolean isTrivial() {
        return swaps.isEmpty();
    }

    /** The renamings that sorting has taken so far have the numbers below this. */
    int count() {
        return renamings.size();
    }

    CoverRenaming renaming(int number) {
        return renamings.get(number);
    }

    int[] oldPlacesOf(int renaming) {
        return oldPlaces.get(renaming);
    }

    /** Sorts a packed marking in place, and returns the number of the renaming that this was. */
    int sort(long[] packed, MarkingFields fields) {
        int renaming = IDENTITY;
        for (int swap = 0, idle = 0; idle < swaps.size(); swap = (swap + 1) % swaps.size(), idle++) {
            if (lowers(swap, packed, fields)) {
                meter.tick(1);
                exchange(swap, packed, fields);
                renaming = productOf(renaming, swap);
                idle = 0;
            }
        }
        return renaming;
    }

    /** Markings are ordered by their modes, and then by their tokens from the first place on. */
    private boolean lowers(int swap, long[] packed, MarkingFields fields) {
        CoverRenaming own = swaps.get(swap);
        int mode = fields.mode(packed, 0);
        if (own.modes()[mode] != mode) {
            return own.modes()[mode] < mode;
        }
        for (int place : lowerPlaces[swap]) {
            int gain = fields.tokens(packed, 0, own.places()[place]) - fields.tokens(packed, 0, place);
            if (gain != 0) {
                return gain < 0;
            }
        }
        return false;
    }

    private void exchange(int swap, long[] packed, MarkingFields fields) {
        CoverRenaming own = swaps.get(swap);
        int mode = fields.mode(packed, 0);
        fields.addToMode(packed, own.modes()[mode] - mode);
        for (int place : lowerPlaces[swap]) {
            int other = own.places()[place];
            int gain = fields.tokens(packed, 0, other) - fields.tokens(packed, 0, place);
            fields.add(packed, place, gain);
            fields.add(packed, other, -gain);
        }
    }

    private int productOf(int renaming, int swap) {
        int at = renaming * swaps.size() + swap;
        if (products.getInt(at) == UNKNOWN) {
            int product = numberOf(renamings.get(renaming).andThen(swaps.get(swap)));
            products.set(at, product);
        }
        return products.getInt(at);
    }

    /** Its numbers are kept twice, and its places a third time. */
    private static long bytesOf(CoverRenaming renaming) {
        return 8 * SearchMeter.OBJECT_BYTES
                + SearchMeter.bytesOfInts(3L * renaming.places().length
                        + 2L * (renaming.modes().length + renaming.facts().length + renaming.signals().length));
    }

    private int numberOf(CoverRenaming renaming) {
        return numbers.computeIfAbsent(renaming.numbers(), _ -> {
            meter.charge(bytesOf(renaming) + SearchMeter.bytesOfInts(2L * swaps.size()));
            renamings.add(renaming);
            oldPlaces.add(Orders.positions(renaming.places()));
            int[] unknown = new int[swaps.size()];
            Arrays.fill(unknown, UNKNOWN);
            products.addElements(products.size(), unknown);
            return renamings.size() - 1;
        });
    }
}
