package org.reachline.proof.bottom;

import static org.reachline.proof.bottom.AffineSpace.CONSTANT;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Finds linear equations that hold in all reachable markings of each mode, by Karr's analysis: a machine has one token, and a loop keeps its pallets.
 * A mode's space has its declared marking, is closed under the effects of its steps, and has the image of each switch into it.
 */
final class PlaceInvariants {
    /** The limit of a place that no equation bounds. */
    static final int UNBOUNDED = Integer.MAX_VALUE;

    private PlaceInvariants() {}

    /**
     * Returns the equations of each mode.
     *
     * @param effects by mode, vectors that span the effects of its steps
     * @param whereOpen gives equations that hold wherever a switch is open
     */
    static List<List<Int2LongMap>> of(
            List<Net> nets,
            List<List<Int2LongMap>> effects,
            List<FlatSwitch> switches,
            Function<FlatSwitch, List<Int2LongMap>> whereOpen,
            SolverMeter meter) {
        List<AffineSpace> spaces = new ArrayList<>();
        for (int mode = 0; mode < nets.size(); mode++) {
            AffineSpace space = new AffineSpace(nets.get(mode).mode.tokens(), meter);
            effects.get(mode).stream()
                    .sorted(Comparator.comparingInt(Int2LongMap::size))
                    .forEach(space::add);
            spaces.add(space);
        }
        int[] seen = new int[switches.size()];
        for (boolean growing = true; growing; ) {
            growing = false;
            for (int index = 0; index < switches.size(); index++) {
                FlatSwitch change = switches.get(index);
                List<Int2LongMap> open = new ArrayList<>(spaces.get(change.source()).members);
                if (!change.kept().isEmpty() && seen[index] < open.size()) {
                    seen[index] = open.size();
                    whereOpen
                            .apply(change)
                            .forEach(equation -> spaces.get(change.source()).cut(open, equation));
                    for (Int2LongMap member : open) {
                        growing |= spaces.get(change.target())
                                .add(after(
                                        change,
                                        member,
                                        nets.get(change.target()).mode.tokens()));
                    }
                }
            }
        }
        return spaces.stream().map(AffineSpace::shortEquations).toList();
    }

    private static Int2LongMap after(FlatSwitch change, Int2LongMap member, List<Integer> declared) {
        Int2LongMap image = new Int2LongOpenHashMap(member);
        image.keySet()
                .removeIf((int place) -> place != CONSTANT && !change.kept().get(place));
        long markings = member.get(CONSTANT);
        for (int place = 0; markings != 0 && place < declared.size(); place++) {
            if (!change.kept().get(place) && declared.get(place) != 0) {
                image.put(place, Math.multiplyExact(markings, (long) declared.get(place)));
            }
        }
        return image;
    }

    /** Returns the most tokens of each place, from some that are known. An equation bounds the places of one sign, once those of the other are bounded. */
    static int[] limits(List<Int2LongMap> equations, int[] known) {
        int[] limits = known.clone();
        for (long before = -1; before != countBounded(limits); ) {
            before = countBounded(limits);
            for (Int2LongMap equation : equations) {
                lower(limits, equation, 1);
                lower(limits, equation, -1);
            }
        }
        return limits;
    }

    private static long countBounded(int[] limits) {
        return Arrays.stream(limits).filter(limit -> limit != UNBOUNDED).count();
    }

    private static void lower(int[] limits, Int2LongMap equation, int sign) {
        int[] places =
                equation.keySet().intStream().filter(place -> place != CONSTANT).toArray();
        long room = -sign * equation.get(CONSTANT);
        for (int place : places) {
            if (sign * equation.get(place) < 0) {
                if (limits[place] == UNBOUNDED) {
                    return;
                }
                room = Math.subtractExact(room, Math.multiplyExact(sign * equation.get(place), limits[place]));
            }
        }
        for (int place : places) {
            if (sign * equation.get(place) > 0) {
                limits[place] = Math.clamp(room / (sign * equation.get(place)), 0, limits[place]);
            }
        }
    }
}
