package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.check.comparison.Obligation.Extent;
import org.reachline.check.comparison.Obligation.Kind;
import org.reachline.model.Switch;

/**
 * The urgent switches that may take paths from an obligation of one configuration. Time stops while one is open, so the obligation
 * does not see what would have come next. Each counts unless it is shown to be harmless, and a revision may have only those of the
 * old model. They must have the same {@link Influences#opening}, or else the same guards, and pass an {@link UrgencyTrial}.
 */
final class Escapes implements Extent {
    private final CheckedModel side;
    private final Extent asked;

    /** Is put off, since it needs the obligations of all configurations. */
    private final Supplier<List<Escape>> escapes;

    /**
     * @param opening all that decides when it opens, what it takes along, and what it races with
     * @param isAskedFor tells whether the obligation is about urgency itself, and loses nothing to it
     */
    private record Escape(Switch change, Set<HashCode> opening, BooleanSupplier isAskedFor) {}

    private Escapes(CheckedModel side, Extent asked, Supplier<Stream<Escape>> escapes) {
        this.side = side;
        this.asked = asked;
        this.escapes = Suppliers.memoize(() -> escapes.get().toList());
    }

    /** For a formula about whole paths. No other configuration can take it up halfway, so no urgent switch is harmless. */
    static Obligation fromPaths(CheckedModel side, Obligation claim) {
        int index = side.indexOf(claim.where());
        Supplier<HashCode> causes = causesOf(side, claim);
        return claim.as(
                Kind.PATHS,
                new Escapes(
                        side,
                        claim.extent(),
                        () -> side.urgentFrom(index)
                                .map(change -> new Escape(
                                        change,
                                        Sets.union(side.influences().opening(change), Set.of(causes.get())),
                                        () -> false))));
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
        return claim.as(kind, new Escapes(side, claim.extent(), new Watch(side, claim, goesOnIn, _ -> false)::escapes));
    }

    /** For what a top-level property reads in one configuration. It binds wherever it asks no less. With only an {@code in}, it watches all. */
    static Obligation fromTopLevel(CheckedModel side, Obligation claim, ModeReadings readings) {
        int home = side.indexOf(claim.where());
        IntPredicate goesOnIn = index ->
                readings.asksNoLess(home, index) || (claim.reads().isEmpty() && !readings.tellsApart(home, index));
        return claim.as(
                Kind.WATCH,
                new Escapes(
                        side,
                        claim.extent(),
                        new Watch(side, claim, goesOnIn, index -> readings.onlyAwaitsModes(home, index))::escapes));
    }

    /** A fault that comes later is hidden just as one whose switch opens sooner. */
    private static Supplier<HashCode> causesOf(CheckedModel side, Obligation claim) {
        int home = side.indexOf(claim.where());
        return Suppliers.memoize(() -> {
            Set<String> read = claim.reads().stream()
                    .map(Wiring::ownerOf)
                    .filter(side.influences().wiring(home).instances()::contains)
                    .collect(Collectors.toSet());
            return side.influences().digestOf(side.influences().cone(Influences.sites(home, read)));
        });
    }

    private record Watch(CheckedModel side, Obligation claim, IntPredicate goesOnIn, IntPredicate asksForSwitchesTo) {
        Stream<Escape> escapes() {
            Traverser<Integer> onward = Traverser.<Integer>forGraph(
                    index -> waysFrom(index).map(Switch::target).toList());
            Supplier<HashCode> causes = causesOf(side, claim);
            return waysFrom(side.indexOf(claim.where()))
                    .filter(change -> !Streams.stream(onward.breadthFirst(change.target()))
                            .allMatch(goesOnIn::test))
                    .map(change -> new Escape(
                            change,
                            Sets.union(
                                    side.influences().opening(change),
                                    Set.of(
                                            inAnyOrder(
                                                    "keeps", takenAlong(change).map(NetDigests::digest)),
                                            causes.get())),
                            () -> Streams.stream(onward.breadthFirst(change.target()))
                                    .allMatch(asksForSwitchesTo::test)));
        }

        private Stream<Switch> waysFrom(int configuration) {
            return side.urgentFrom(configuration)
                    .filter(change -> takenAlong(change).findAny().isPresent());
        }

        private Stream<String> takenAlong(Switch change) {
            Wiring wiring = side.influences().wiring(change.source());
            Set<Wiring.Part> watched = wiring.partsAlong(claim.reads());
            return side.influences().keptBy(change).stream()
                    .filter(kept -> claim.reads().isEmpty() || watched.contains(wiring.partOf(kept)));
        }
    }

    @Override
    public boolean covers(Extent other) {
        return other instanceof Escapes old
                && asked.covers(old.asked)
                && areAmong(
                        Lists.transform(escapes.get(), Escape::opening),
                        Lists.transform(old.escapes.get(), Escape::opening));
    }

    /** Returns what a trial has to settle, if only that can tell whether a revision's obligation covers an old one. */
    static Optional<UrgencyTrial.Doubt> doubt(Obligation before, Obligation after) {
        return before.extent() instanceof Escapes old
                        && after.extent() instanceof Escapes own
                        && own.asked.covers(old.asked)
                        && areAmong(own.guards(), old.guards())
                ? Optional.ofNullable(after.finding())
                        .map(finding -> new UrgencyTrial.Doubt(
                                finding.rule(),
                                own.escapes.get().stream()
                                        .allMatch(escape -> escape.isAskedFor().getAsBoolean())))
                : Optional.empty();
    }

    private List<Set<HashCode>> guards() {
        return escapes.get().stream()
                .map(Escape::change)
                .map(change -> side.digests(change.source()).conjuncts(change.guard()))
                .toList();
    }

    /** Whether each switch has all the conditions of some old one. */
    private static boolean areAmong(List<Set<HashCode>> switches, List<Set<HashCode>> old) {
        return switches.stream().allMatch(own -> old.stream().anyMatch(own::containsAll));
    }
}
