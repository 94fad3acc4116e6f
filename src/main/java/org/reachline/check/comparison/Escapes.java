package org.reachline.check.comparison;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.check.comparison.Obligation.Extent;
import org.reachline.check.comparison.Obligation.Kind;

/**
 * The urgent switches that may take paths from an obligation of one configuration. Time stops while one is open, so the obligation
 * does not see what would have come next. Each counts unless it is shown to be harmless, and a revision may have only those of the
 * old model. They must have the same {@link Influences#opening}, or else the same guards, and pass a {@link HandoverTrial}.
 */
final class Escapes implements Extent {
    private final Extent asked;
    private final @Nullable Watch watch;

    /** Is put off, since it needs the obligations of all configurations. */
    private final Supplier<List<Set<HashCode>>> openings;

    private Escapes(Extent asked, @Nullable Watch watch, Supplier<Stream<Set<HashCode>>> openings) {
        this.asked = asked;
        this.watch = watch;
        this.openings = Suppliers.memoize(() -> openings.get().toList());
    }

    /** For a formula about whole paths. No other configuration can take it up halfway, so no urgent switch is harmless. */
    static Obligation fromPaths(CheckedModel side, Obligation claim) {
        int index = side.indexOf(claim.where());
        return claim.as(
                Kind.PATHS,
                new Escapes(claim.extent(), null, () -> side.urgentFrom(index).map(side.influences()::opening)));
    }

    /**
     * For an obligation that another configuration can take up.
     *
     * @param mayTakeUp whether a configuration that has the same obligation goes on where this one stops
     */
    static Obligation fromWatch(
            CheckedModel side, Obligation claim, Kind kind, IntPredicate mayTakeUp, Watch.Restating restating) {
        IntPredicate goesOnIn = index -> mayTakeUp.test(index)
                && side.obligations().covers(claim, side.nets().get(index).name());
        return from(new Watch(side, claim, goesOnIn, restating), kind);
    }

    /**
     * For what a top-level property says in one configuration. It binds wherever it asks no less. If it reads nothing there, only an
     * {@code in} can be left behind.
     */
    static Obligation fromTopLevel(CheckedModel side, Obligation claim, ModeReadings readings) {
        int home = side.indexOf(claim.where());
        IntPredicate goesOnIn = index ->
                readings.asksNoLess(home, index) || (claim.reads().isEmpty() && !readings.tellsApart(home, index));
        return from(new Watch(side, claim, goesOnIn, writer -> writer.of(readings.claim())), Kind.WATCH);
    }

    private static Obligation from(Watch watch, Kind kind) {
        return watch.claim().as(kind, new Escapes(watch.claim().extent(), watch, watch::openings));
    }

    @Override
    public boolean covers(Extent other) {
        return other instanceof Escapes old && asked.covers(old.asked) && areAmong(openings.get(), old.openings.get());
    }

    /** Returns what a trial has to settle, if only that can tell whether a revision's obligation covers an old one. */
    static Optional<HandoverTrial.Doubt> doubt(Obligation before, Obligation after) {
        if (before.extent() instanceof Escapes old
                && after.extent() instanceof Escapes own
                && old.watch != null
                && own.watch != null
                && own.asked.covers(old.asked)
                && areAmong(own.watch.guards(), old.watch.guards())) {
            return Optional.of(new HandoverTrial.Doubt(old.watch.handover(), own.watch.handover()))
                    .filter(doubt ->
                            doubt.before().unprobed().containsAll(doubt.after().unprobed()));
        }
        return Optional.empty();
    }

    /** Whether each switch has all the conditions of some old one. */
    private static boolean areAmong(List<Set<HashCode>> switches, List<Set<HashCode>> old) {
        return switches.stream().allMatch(own -> old.stream().anyMatch(own::containsAll));
    }
}
