package org.reachline.tools.generate.family;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.tools.generate.line.ResourceText;

/** The exact number of states of one line of a family. Other sizes are estimated from these. */
record CountedSize(Family family, Dimensions dimensions, long states) {
    static final List<CountedSize> ALL = ResourceText.read(CountedSize.class, "sizes.txt")
            .lines()
            .filter(row -> !row.startsWith("#"))
            .map(CountedSize::parse)
            .toList();

    private static final int FASTEST_PACE = 2;
    private static final double USUAL_EXPONENT = 2.5;

    /** Takes the counted line that is nearest in size, and adjusts its pace. */
    static Dimensions dimensionsFor(Family family, double states) {
        CountedSize nearest = nearest(ALL.stream().filter(size -> size.family == family), states)
                .orElseThrow();
        double factor = StrictMath.pow(states / (double) nearest.states, 1 / nearest.exponentTowards(states));
        int pace = (int) Math.round(nearest.dimensions.pace() * factor);
        return new Dimensions(nearest.dimensions.units(), Math.max(FASTEST_PACE, pace));
    }

    /**
     * States grow as a power of the pace, which another line with the same equipment reveals. The power rises as the
     * windows widen, so a low one is not trusted beyond the counted sizes.
     */
    private double exponentTowards(double wanted) {
        boolean beyondAll = ALL.stream().noneMatch(size -> size.family == family && (double) size.states >= wanted);
        Stream<CountedSize> alike = ALL.stream()
                .filter(other -> other.family == family && other.dimensions.units() == dimensions.units())
                .filter(other -> !other.equals(this));
        return nearest(alike, wanted)
                .map(other -> StrictMath.log((double) other.states / (double) states)
                        / StrictMath.log((double) other.dimensions.pace() / dimensions.pace()))
                .map(exponent -> Math.max(beyondAll ? USUAL_EXPONENT : 1, exponent))
                .orElse(USUAL_EXPONENT);
    }

    private static Optional<CountedSize> nearest(Stream<CountedSize> sizes, double states) {
        return sizes.min(Comparator.comparingDouble(size -> Math.abs(StrictMath.log(states / (double) size.states))));
    }

    private static CountedSize parse(String row) {
        List<String> cells = Splitter.on(' ').splitToList(row);
        return new CountedSize(
                Family.valueOf(Ascii.toUpperCase(cells.get(0))),
                new Dimensions(Integer.parseInt(cells.get(1)), Integer.parseInt(cells.get(2))),
                Long.parseLong(cells.get(3)));
    }
}
