package org.reachline.proof.cover;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ordering.Orders;

/**
 * All that a cover's swaps make of one thing, such as the goal "this oven bakes" for each of some equal ovens. An edge renames the marking that
 * it leads to, so whoever follows one member along a path must change to another there. One thread uses it at a time.
 */
final class Orbit<T> {
    /** The first is the thing itself. */
    final List<T> members = new ArrayList<>();

    private final Symmetry symmetry;
    private final BiFunction<CoverRenaming, T, T> renamed;
    private final Map<T, Integer> indexes = new HashMap<>();

    /** By renaming, what becomes of each member, and what each has been. */
    private final int[] @Nullable [] forwards;

    private final int[] @Nullable [] backwards;

    /** Knows only the renamings that the symmetry has numbered so far. */
    Orbit(Symmetry symmetry, T first, BiFunction<CoverRenaming, T, T> renamed) {
        this.symmetry = symmetry;
        this.renamed = renamed;
        add(first);
        for (int index = 0; index < members.size(); index++) {
            for (CoverRenaming swap : symmetry.swaps) {
                add(renamed.apply(swap, members.get(index)));
            }
        }
        forwards = new int[symmetry.count()][];
        backwards = new int[symmetry.count()][];
    }

    private void add(T member) {
        if (indexes.putIfAbsent(member, members.size()) == null) {
            members.add(member);
        }
    }

    int size() {
        return members.size();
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
            known = members.stream()
                    .mapToInt(member -> indexOf(renamed.apply(symmetry.renaming(renaming), member)))
                    .toArray();
            forwards[renaming] = known;
        }
        return known;
    }
}
