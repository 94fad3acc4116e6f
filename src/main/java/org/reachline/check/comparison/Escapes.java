package org.reachline.check.comparison;

import static org.reachline.check.comparison.NetDigests.inAnyOrder;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import com.google.common.hash.HashCode;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.reachline.check.comparison.Obligation.Extent;
import org.reachline.check.comparison.Obligation.Kind;
import org.reachline.model.Switch;

/**
 * Urgent switches that may take paths from an obligation of one configuration. Time stops while one is open, so the obligation
 * does not see what would have come next. A revision passes on its text only if each has the {@link Influences#opening} of an old one,
 * and nothing has changed that can influence the obligation. Otherwise it must pass an {@link UrgencyTrial}.
 *
 * <p>No trial looks behind a switch. So one that leads out of the obligation's sight must also have the guard of an old one.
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

    /** For a formula about whole paths. No other configuration can take it up halfway, so every urgent switch leads out of its sight. */
    static Stream<Obligation> fromPaths(CheckedModel side, Obligation claim) {
        Watch watch = new Watch(side, claim, claim.reads(), _ -> false);
        return Stream.of(watch.obligation(Kind.PATHS, () -> side.urgentFrom(watch.home())));
    }

    /**
     * For an obligation that another configuration can take up.
     *
     * @param watched the full paths of what can break it
     * @param mayTakeUp whether a configuration that has the same obligation goes on where this one stops
     * @param waits whether it waits for an instance to respond
     */
    static Stream<Obligation> fromWatch(
            CheckedModel side,
            Obligation claim,
            Collection<String> watched,
            Kind kind,
            IntPredicate mayTakeUp,
            boolean waits) {
        IntPredicate goesOnIn = index -> mayTakeUp.test(index)
                && side.obligations().covers(claim, side.nets().get(index).name());
        return new Watch(side, claim, watched, _ -> false).obligations(kind, goesOnIn, waits);
    }

    /** For what a top-level property reads in one configuration. It binds wherever it asks no less. With only an {@code in}, it watches all. If its paths go over switches, it also watches what opens them. */
    static Stream<Obligation> fromTopLevel(CheckedModel side, Obligation claim, ModeReadings readings) {
        int home = side.indexOf(claim.where());
        IntPredicate goesOnIn = index ->
                readings.asksNoLess(home, index) || (claim.reads().isEmpty() && !readings.tellsApart(home, index));
        Collection<String> watched = claim.reads().isEmpty() || !readings.seesEverySwitch()
                ? claim.reads()
                : Stream.concat(claim.reads().stream(), side.guardPlaces(home)).toList();
        return new Watch(side, claim, watched, index -> readings.onlyAwaitsModes(home, claim.reads(), index))
                .obligations(Kind.WATCH, goesOnIn, readings.awaitsInstances());
    }

    /** For a built-in rule against jams, which watches all that urgent switches keep. Only those that take it to where a jam passes count. */
    static Obligation toAllowance(CheckedModel side, Obligation rule, IntPredicate passesJams) {
        List<String> kept = side.keptAtOnce(side.indexOf(rule.where())).toList();
        Watch watch = new Watch(side, rule, kept, _ -> false);
        return watch.obligation(Kind.URGENCY, () -> watch.outOf(passesJams.negate()));
    }

    private record Watch(
            CheckedModel side, Obligation claim, Collection<String> watched, IntPredicate asksForSwitchesTo) {
        int home() {
            return side.indexOf(claim.where());
        }

        /** A switch that restarts all that is wired to what is watched ends any fault with it. It can only cut a wait short. */
        Stream<Obligation> obligations(Kind outOfSight, IntPredicate goesOnIn, boolean waits) {
            return Stream.of(
                    obligation(outOfSight, () -> outOf(goesOnIn)),
                    obligation(Kind.URGENCY, () -> waits ? side.urgentFrom(home()) : waysFrom(home())));
        }

        Stream<Switch> outOf(IntPredicate goesOnIn) {
            return waysFrom(home()).filter(change -> !behind(change).allMatch(goesOnIn::test));
        }

        Obligation obligation(Kind kind, Supplier<Stream<Switch>> switches) {
            return claim.as(kind, new Escapes(side, claim.extent(), () -> {
                Supplier<HashCode> causes = Suppliers.memoize(this::causes);
                return switches.get().map(change -> escape(change, causes.get()));
            }));
        }

        private Escape escape(Switch change, HashCode causes) {
            HashCode kept = inAnyOrder("keeps", takenAlong(change).map(NetDigests::digest));
            return new Escape(
                    change,
                    Sets.union(side.influences().opening(change), Set.of(kept, causes)),
                    () -> behind(change).allMatch(asksForSwitchesTo::test));
        }

        /** A fault that comes later is hidden just as one whose switch opens sooner. */
        private HashCode causes() {
            Influences influences = side.influences();
            Wiring wiring = influences.wiring(home());
            return inAnyOrder(
                    "causes",
                    influences.histories(home(), watched.isEmpty() ? wiring.instances() : wiring.ownersOf(watched)));
        }

        /** Returns the configurations to which urgent switches can take what is watched, beginning with this one. */
        private Stream<Integer> behind(Switch change) {
            return Streams.stream(Traverser.<Integer>forGraph(
                            index -> waysFrom(index).map(Switch::target).toList())
                    .breadthFirst(change.target()));
        }

        private Stream<Switch> waysFrom(int configuration) {
            return side.urgentFrom(configuration)
                    .filter(change -> takenAlong(change).findAny().isPresent());
        }

        private Stream<String> takenAlong(Switch change) {
            Wiring wiring = side.influences().wiring(change.source());
            Set<Wiring.Part> parts = wiring.partsAlong(watched);
            return side.influences().keptBy(change).stream()
                    .filter(kept -> watched.isEmpty() || parts.contains(wiring.partOf(kept)));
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
                        && (before.kind() == Kind.URGENCY || areAmong(own.guards(), old.guards()))
                ? own.doubtOf(after)
                : Optional.empty();
    }

    /** Returns what a trial has to settle of an obligation that is new in its configuration, whose switches may restart what it watches. */
    static Optional<UrgencyTrial.Doubt> doubt(Obligation fresh) {
        return fresh.extent() instanceof Escapes own
                        && own.escapes.get().stream()
                                .anyMatch(escape -> !escape.change().kept().isEmpty())
                ? own.doubtOf(fresh)
                : Optional.empty();
    }

    private Optional<UrgencyTrial.Doubt> doubtOf(Obligation owner) {
        return Optional.ofNullable(owner.finding())
                .map(finding -> new UrgencyTrial.Doubt(
                        finding.rule(),
                        escapes.get().stream()
                                .allMatch(escape -> escape.isAskedFor().getAsBoolean())));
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
