package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.check.comparison.Obligation.Extent;
import org.reachline.check.comparison.Obligation.Kind;
import org.reachline.model.Switch;

/**
 * The urgent switches that may take paths from an obligation of one configuration. Time stops while one is open, so the obligation
 * does not see what would have come next. Each counts unless it is shown to be harmless, and a revision may have only those of the
 * old model, with the same {@link Influences#opening}.
 */
final class Escapes implements Extent {
    private final Extent asked;

    /** Is put off, since it needs the obligations of all configurations. */
    private final Supplier<List<Set<HashCode>>> openings;

    private Escapes(Extent asked, Supplier<Stream<Set<HashCode>>> openings) {
        this.asked = asked;
        this.openings = Suppliers.memoize(() -> openings.get().toList());
    }

    /** For a formula about whole paths. No other configuration can take it up halfway, so no urgent switch is harmless. */
    static Obligation fromPaths(CheckedModel side, Obligation claim) {
        int index = side.indexOf(claim.where());
        return claim.as(
                Kind.PATHS,
                new Escapes(claim.extent(), () -> side.urgentFrom(index).map(side.influences()::opening)));
    }

    /**
     * For an obligation that another configuration can take up. A switch is harmless if it restarts all that is wired to what is
     * watched, or if the obligation binds wherever urgent switches take that.
     *
     * @param mayTakeUp whether a configuration that has the same obligation goes on where this one stops
     */
    static Obligation fromWatch(CheckedModel side, Obligation claim, Kind kind, IntPredicate mayTakeUp) {
        IntPredicate goesOnIn = index -> mayTakeUp.test(index)
                && side.obligations().covers(claim, side.nets().get(index).name());
        return claim.as(kind, new Escapes(claim.extent(), new Watch(side, claim, goesOnIn)::escapes));
    }

    /** For what a top-level property reads in one configuration. It binds wherever it asks no less. */
    static Obligation fromTopLevel(CheckedModel side, Obligation claim, ModeReadings readings) {
        IntPredicate goesOnIn = index -> readings.asksNoLess(side.indexOf(claim.where()), index);
        return claim.as(Kind.WATCH, new Escapes(claim.extent(), new Watch(side, claim, goesOnIn)::escapes));
    }

    private record Watch(CheckedModel side, Obligation claim, IntPredicate goesOnIn) {
        Stream<Set<HashCode>> escapes() {
            Traverser<Integer> onward = Traverser.<Integer>forGraph(
                    index -> waysFrom(index).map(Switch::target).toList());
            return waysFrom(side.indexOf(claim.where()))
                    .filter(change -> !Streams.stream(onward.breadthFirst(change.target()))
                            .allMatch(goesOnIn::test))
                    .map(change -> Sets.union(
                            side.influences().opening(change),
                            Set.of(inAnyOrder("keeps", takenAlong(change).map(NetDigests::digest)))));
        }

        private Stream<Switch> waysFrom(int configuration) {
            return side.urgentFrom(configuration)
                    .filter(change -> takenAlong(change).findAny().isPresent());
        }

        private Stream<String> takenAlong(Switch change) {
            Wiring wiring = side.influences().wiring(change.source());
            Set<Wiring.Part> watched = wiring.partsAlong(claim.reads());
            return side.influences().keptBy(change).stream().filter(kept -> watched.contains(wiring.partOf(kept)));
        }
    }

    @Override
    public boolean covers(Extent other) {
        return other instanceof Escapes old
                && asked.covers(old.asked)
                && openings.get().stream()
                        .allMatch(own -> old.openings.get().stream().anyMatch(own::containsAll));
    }
}
