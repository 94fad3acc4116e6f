package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ordering.Orders;
import org.reachline.platform.concurrent.Interruption;

/**
 * All that a cover's swaps make of one thing, such as the goal "this oven bakes" for each of some equal ovens. An edge renames the marking that
 * it leads to, so whoever follows one member along a path must change to another there. One thread uses it at a time.
 */
final class Orbit<T> {
    private static final int MOST_MEMBERS = 5_000;

    /** The first is the thing itself. */
    final List<T> members;

    private final Symmetry symmetry;
    private final BiFunction<CoverRenaming, T, T> renamed;
    private final Map<T, Integer> indexes = new HashMap<>();

    /** By renaming, what becomes of each member, and what each has been. */
    private final int[] @Nullable [] forwards;

    private final int[] @Nullable [] backwards;

    /** Knows only the renamings that the symmetry has numbered so far. A search with a huge orbit is too large. */
    Orbit(Symmetry symmetry, T first, BiFunction<CoverRenaming, T, T> renamed) {
        this.symmetry = symmetry;
        this.renamed = renamed;
        members = membersOf(symmetry.swaps, first, renamed, MOST_MEMBERS).orElseThrow(CoverSearch::tooLarge);
        members.forEach(member -> indexes.put(member, indexes.size()));
        forwards = new int[symmetry.count()][];
        backwards = new int[symmetry.count()][];
    }

    /** Returns nothing if there are more than some number. */
    static <T> Optional<List<T>> membersOf(
            List<CoverRenaming> swaps, T first, BiFunction<CoverRenaming, T, T> renamed, int most) {
        List<T> members = new ArrayList<>(List.of(first));
        Set<T> seen = new HashSet<>(members);
        for (int index = 0; index < members.size() && members.size() <= most; index++) {
            for (CoverRenaming swap : swaps) {
                Interruption.poll();
                T image = renamed.apply(swap, members.get(index));
                if (seen.add(image)) {
                    members.add(image);
                }
            }
        }
        return members.size() <= most ? Optional.of(members) : Optional.empty();
    }

    int size() {
        return members.size();
    }

    /** Returns about what it takes before it has followed an edge. */
    long heapBytes() {
        return (long) members.size() * (SearchMeter.ENTRY_BYTES + 2 * SearchMeter.OBJECT_BYTES)
                + 2 * SearchMeter.bytesOfInts(forwards.length);
    }

    int indexOf(T member) {
        return requireNonNull(indexes.get(member));
    }

    /** Returns the index of what a renaming makes of a member. */
    int after(int renaming, int member) {
        return renaming == Symmetry.IDENTITY ? member : forwardsOf(renaming)[member];
    }

    int before(int renaming, int member) {
        if (renaming == Symmetry.IDENTITY) {
            return member;
        }
        int[] known = backwards[renaming];
        if (known == null) {
            known = Orders.positions(forwardsOf(renaming));
            backwards[renaming] = known;
        }
        return known[member];
    }

    private int[] forwardsOf(int renaming) {
        int[] known = forwards[renaming];
        if (known == null) {
            symmetry.meter.charge(2 * SearchMeter.bytesOfInts(members.size()));
            symmetry.meter.tick(members.size());
            known = members.stream()
                    .mapToInt(member -> indexOf(renamed.apply(symmetry.renaming(renaming), member)))
                    .toArray();
            forwards[renaming] = known;
        }
        return known;
    }
}
