package org.reachline.proof.cover;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Formula;

/**
 * One mode of a {@link CoverNet}. It stands for all configurations that look alike to the cover.
 *
 * @param tokens the declared marking
 * @param caps by place, the greatest value that its clock has in any real state. The entries are in ascending order.
 * @param options one for each {@link CoverTransition#option}
 * @param urgent the markings in which no real time passes, apart from those in which a transition is due
 * @param mayBeFrozen the markings in which an urgent switch may be open
 * @param impossible markings that are proved to stand for no real state
 * @param timeDiverges whether time passes beyond all bounds in each real run that fires only what is due, and does not switch
 * @param facts the formulas that the query reads, by their index
 * @param signals the sets of transitions that the query watches, by their index. A step <i>has</i> one if it fires any of them.
 */
public record CoverMode(
        List<Integer> tokens,
        List<CoverTransition> transitions,
        Map<Integer, Integer> caps,
        List<Port> ports,
        List<Option> options,
        Formula urgent,
        Formula mayBeFrozen,
        Formula impossible,
        boolean timeDiverges,
        List<Formula> facts,
        List<List<Integer>> signals) {
    /**
     * A real transition behind an interface that a path may choose.
     *
     * @param enabled the markings in which every real state can take it
     * @param waitsOn {@link CoverQuery#NONE} if it can at once. Otherwise it can once no move has touched this place for long enough.
     */
    public record Option(Formula enabled, int waitsOn) {}

    /**
     * An event that a station gets from outside.
     *
     * @param senders the transitions that send it
     * @param onInterface whether the station is there as its interface. A step then needs an edge that takes just the events sent.
     * @param assumption when the event may come, or null if at any time
     */
    public record Port(
            List<Integer> senders,
            boolean onInterface,
            @Nullable Arrivals assumption) {}

    /**
     * An event comes only while some formulas have one of some combinations of values. A search reports any other arrival, and
     * does not go on from it.
     */
    public record Arrivals(List<Formula> observables, List<BitSet> allowed) {
        /** Returns where the event may come. */
        Formula formula() {
            return new Formula.Or(allowed.stream()
                    .<Formula>map(values -> new Formula.And(IntStream.range(0, observables.size())
                            .mapToObj(index ->
                                    values.get(index) ? observables.get(index) : Logic.not(observables.get(index)))
                            .toList()))
                    .toList());
        }

        BitSet valuesIn(int[] marking) {
            return Logic.values(observables, marking);
        }
    }
}
