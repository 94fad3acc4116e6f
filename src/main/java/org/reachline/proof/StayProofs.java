package org.reachline.proof;

import static java.util.Objects.requireNonNull;
import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Formula;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.cover.WaitSides;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StayClocks;
import org.reachline.proof.line.StayLimit;

/**
 * Proves the {@link StayLimit}s that the waits of one family ask for. Each is a wait of its own, on a {@link GrowingSlice}, and may rest on others.
 * None is used before it is proved, so none rests on itself. One thread uses it.
 */
final class StayProofs {
    private static final long NO_LIMIT = CoverNet.LONGEST_TIME - 1;

    final ModeCluster cluster;

    private final Waits waits;

    /** By mode, states in which no wait is open that the limits serve. */
    private final IntFunction<LineCondition> excuse;

    private final Set<Integer> modes;
    private final long mostWork;
    private final long wanted;

    private final Map<LineCondition, Attempt> attempts = new HashMap<>();

    /**
     * @param stations those that it has needed
     * @param restingModes those in which the condition seems to last for ever. A limit leaves them out.
     * @param isHopeless whether it has no limit, and a slice that has more stations in place of one would fare no better
     */
    record Attempt(@Nullable StayLimit limit, BitSet stations, Set<Integer> restingModes, boolean isHopeless) {
        static Attempt untried(BitSet stations) {
            return new Attempt(null, stations, Set.of(), false);
        }

        boolean failsIn(int mode) {
            return isHopeless || restingModes.contains(mode);
        }
    }

    /**
     * @param modes those that the limits speak of
     * @param wanted a limit beyond this time gets a second try, on a larger slice
     */
    StayProofs(ModeCluster cluster, Waits waits, Set<Integer> modes, long mostWork, long wanted) {
        this(cluster, waits, waits::excuseIn, modes, mostWork, wanted);
    }

    private StayProofs(
            ModeCluster cluster,
            Waits waits,
            IntFunction<LineCondition> excuse,
            Set<Integer> modes,
            long mostWork,
            long wanted) {
        this.excuse = excuse;
        this.cluster = cluster;
        this.waits = waits;
        this.modes = modes;
        this.mostWork = mostWork;
        this.wanted = wanted;
    }

    /** Returns new proofs, whose limits serve only waits that a further condition ends too. */
    StayProofs excusedAlsoBy(LineCondition more) {
        return new StayProofs(
                cluster,
                waits,
                mode -> new LineCondition.Junction(false, List.of(excuse.apply(mode), more)),
                modes,
                mostWork,
                wanted);
    }

    boolean isLocal() {
        return waits.family.isLocal();
    }

    List<LineCondition> excuses() {
        return cluster.modes.stream().map(excuse::apply).distinct().toList();
    }

    StayClocks limit(CoverBuilder builder, List<StayLimit> limits) {
        return builder.limitStays(limits, this::carries);
    }

    /** A stay begins anew at a switch that ends the waits, or that starts the line. */
    private boolean carries(LineSwitch change) {
        return change.keepsAnything() && waits.family.carries(change);
    }

    /** Takes a condition of one station. One that is under way counts as untried. */
    Attempt attempt(LineCondition condition, BitSet barred) {
        Attempt untried = Attempt.untried(cluster.graph.stations);
        if (condition.readStations().isEmpty() || cluster.hasLoopingSwitches()) {
            return untried;
        }
        if (attempts.putIfAbsent(condition, untried) == null) {
            attempts.put(condition, new Proof(condition, barred).attempt());
        }
        return requireNonNull(attempts.get(condition));
    }

    /** Use once. */
    private final class Proof {
        private final LineCondition condition;
        private final GrowingSlice slice;
        private final Set<Integer> timed = new TreeSet<>(modes);

        Proof(LineCondition condition, BitSet barred) {
            this.condition = condition;
            slice = new GrowingSlice(
                    StayProofs.this,
                    new GrowingSlice.Goal(
                            condition.readStations(),
                            barred,
                            new BitSet(),
                            new Reads(List.of(condition), List.of()),
                            cluster.line.noTransitions(),
                            _ -> condition.negated()),
                    mostWork);
        }

        Attempt attempt() {
            Optional<Map<Integer, Integer>> all = bound(null, NO_LIMIT);
            while (all.isEmpty() && timed.remove(slice.restingMode()) && !timed.isEmpty()) {
                all = bound(null, NO_LIMIT);
            }
            boolean isHopeless = all.isEmpty() && slice.isHopeless();
            StayLimit limit = all.map(this::limitOf)
                    .map(plain -> hasFirstStay() ? withLaterStays(plain) : tightened(plain))
                    .orElse(null);
            return new Attempt(limit, slice.stations(), Sets.difference(modes, timed), isHopeless);
        }

        private StayLimit limitOf(Map<Integer, Integer> all) {
            return new StayLimit(condition, needsExcuse(), all, all);
        }

        /** After an excuse the line may be as empty as at its start, so such a limit has one time for all stays. */
        private boolean hasFirstStay() {
            Formula whole = condition.whole();
            return !needsExcuse()
                    && timed.stream()
                            .anyMatch(
                                    mode -> whole.holds(cluster.line.mode(mode).tokens()));
        }

        /** If it comes to need the excuse, that could end a first stay and begin a later one, which it has not timed. */
        private StayLimit withLaterStays(StayLimit limit) {
            slice.add(limit);
            return bound(limit, NO_LIMIT)
                    .filter(_ -> !needsExcuse())
                    .map(later -> new StayLimit(condition, false, limit.all(), later))
                    .orElse(limit);
        }

        /** One that only passes on too long a stay of the next station cannot do better, unless it has others to turn to. */
        private StayLimit tightened(StayLimit limit) {
            return !isTooLong(limit)
                            || (!slice.hasCompetitors()
                                    && slice.limits().stream().anyMatch(this::isTooLong))
                    ? limit
                    : bound(null, wanted).map(this::limitOf).orElse(limit);
        }

        private boolean isTooLong(StayLimit limit) {
            return Collections.max(limit.later().values()) > wanted;
        }

        private boolean needsExcuse() {
            return slice.limits().stream().anyMatch(StayLimit::needsExcuse)
                    || excuses().stream().anyMatch(own -> own.readStations().intersects(slice.stations()));
        }

        /** @param marking null for all stays. For the later ones, a limit of the slice that has the same condition and modes. */
        private Optional<Map<Integer, Integer>> bound(@Nullable StayLimit marking, long limit) {
            return slice.bound((builder, clocks) -> sidesIn(builder, clocks, marking), limit)
                    .map(bound -> Maps.toMap(timed, bound::oldestIn));
        }

        private WaitSides sidesIn(CoverBuilder builder, StayClocks clocks, @Nullable StayLimit marking) {
            boolean excused = needsExcuse();
            int over = builder.fact(mode -> Logic.join(
                    false,
                    List.of(
                            Logic.constant(!timed.contains(mode)),
                            builder.surely(condition.negated()),
                            excused ? builder.surely(excuse.apply(mode)) : Logic.FALSE,
                            clocks.excused())));
            int counts = builder.fact(_ -> marking == null ? Logic.TRUE : clocks.pastFirstStay(marking));
            return new WaitSides(counts, NONE, over, over, NONE, over, builder.mark(StayProofs.this::carries));
        }
    }
}
