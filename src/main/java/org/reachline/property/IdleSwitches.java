package org.reachline.property;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.LongMath;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.Switch;
import org.reachline.model.canonical.PlaceFamilies;
import org.reachline.platform.concurrent.Interruption;

/** Bounds how many switches in a row, with no wait, it takes to get anywhere that such switches lead. */
final class IdleSwitches {
    /** Each switch of a row costs a set for each marking. */
    private static final int LONGEST_ROW = 255;

    /**
     * What a row of switches makes of any state. For each place it has twice the index of the place whose tokens it gets, plus 1 if
     * it also gets its clock; or, if its tokens are fixed, -1 less their number.
     */
    private record Origins(int configuration, IntList ofPlaces) {}

    private IdleSwitches() {}

    /** A shortest row has other origins after each switch. Returns nothing if that gives no small bound. */
    static OptionalInt longestRow(Model model) {
        OptionalInt listed = byListing(model);
        return listed.isPresent() ? listed : byLosses(model);
    }

    /**
     * Once a row has dropped a place's tokens or clock, no switch brings them back. So each way to keep places loses something at most
     * once. Between two losses, origins differ only in their configuration and in which declared tokens the dropped places have.
     */
    private static OptionalInt byLosses(Model model) {
        PlaceFamilies families = new PlaceFamilies(model);
        SetMultimap<Integer, Integer> declared = HashMultimap.create();
        for (int configuration = 0; configuration < model.configurations().size(); configuration++) {
            int[] tokens = State.declared(model, configuration).marking();
            Set<Integer> present = new HashSet<>();
            for (int place = 0; place < tokens.length; place++) {
                if (!present.add(families.of(configuration, place))) {
                    // Switches may move tokens round among such places.
                    return OptionalInt.empty();
                }
                declared.put(families.of(configuration, place), tokens[place]);
            }
        }
        long ways = model.switches().stream()
                .map(change -> change.kept().stream()
                        .mapToInt(kept -> 2 * families.of(change.source(), kept.source()) + (kept.keepsClock() ? 1 : 0))
                        .collect(BitSet::new, BitSet::set, BitSet::or))
                .distinct()
                .limit(LONGEST_ROW + 1)
                .count();
        long origins = declared.asMap().values().stream()
                .mapToLong(Collection::size)
                .reduce((ways + 1) * model.configurations().size(), LongMath::saturatedMultiply);
        return origins - 1 > LONGEST_ROW ? OptionalInt.empty() : OptionalInt.of((int) origins - 1);
    }

    /** Counts all the origins that rows can have. */
    private static OptionalInt byListing(Model model) {
        List<List<Integer>> switchesFrom = model.switchesBySource();
        int longest = 0;
        for (int start = 0; start < switchesFrom.size(); start++) {
            int places = model.configurations().get(start).places().size();
            Origins first = new Origins(
                    start, IntArrayList.toList(IntStream.range(0, places).map(place -> 2 * place + 1)));
            Set<Origins> seen = new HashSet<>(Set.of(first));
            for (Queue<Origins> pending = new ArrayDeque<>(seen); !pending.isEmpty(); ) {
                Origins before = pending.remove();
                for (int index : switchesFrom.get(before.configuration())) {
                    Interruption.poll();
                    Switch change = model.switches().get(index);
                    if (change.target() == Switch.OUTSIDE) {
                        continue;
                    }
                    Origins after = after(before, change, model);
                    if (seen.add(after)) {
                        pending.add(after);
                    }
                    if (seen.size() - 1 > LONGEST_ROW) {
                        return OptionalInt.empty();
                    }
                }
            }
            longest = Math.max(longest, seen.size() - 1);
        }
        return OptionalInt.of(longest);
    }

    private static Origins after(Origins before, Switch change, Model model) {
        IntList origins = IntArrayList.toList(
                Arrays.stream(State.declared(model, change.target()).marking()).map(tokens -> -1 - tokens));
        for (Switch.KeptPlace kept : change.kept()) {
            int origin = before.ofPlaces().getInt(kept.source());
            origins.set(kept.target(), origin < 0 || kept.keepsClock() ? origin : origin & ~1);
        }
        return new Origins(change.target(), origins);
    }
}
