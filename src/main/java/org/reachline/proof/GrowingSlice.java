package org.reachline.proof;

import static org.reachline.proof.StationGraph.both;
import static org.reachline.proof.StationGraph.only;
import static org.reachline.proof.StationGraph.union;
import static org.reachline.proof.StationGraph.without;
import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.CoverNet;
import org.reachline.proof.cover.CoverQuery;
import org.reachline.proof.cover.UserTurns;
import org.reachline.proof.cover.WaitQuery;
import org.reachline.proof.cover.WaitSides;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StayClocks;
import org.reachline.proof.line.StayLimit;

/**
 * Bounds some waits on a slice that grows by what each failed proof has lacked. If a station at the slice's edge holds the response up, it first
 * seeks a limit on how long that one can stay as it is, and otherwise adds a station that it waits for. So bounds are proved station by station along
 * a line, and no search has more than a few. One thread uses it.
 */
final class GrowingSlice {
    static final String WITH_LIMITS = "a chain of time limits";
    static final String WITH_TURNS = "the turns at a shared station";

    private final StayProofs stays;
    private final ModeCluster cluster;
    private final Goal goal;
    private final long mostWork;
    private final List<StayLimit> limits = new ArrayList<>();
    private BitSet slice;

    /** The stations that are exact if they can have an interface. They become fewer if a search is too large. */
    private BitSet exact;

    /** The stations that the limits stand in for. */
    private final BitSet behindLimits = new BitSet();

    private int zonesOutside = 1;
    private int zonesInside = WaitProof.zonesInside(1);
    private Optional<TurnLimit> turns = Optional.empty();
    private final Set<Integer> triedForTurns = new HashSet<>();
    private boolean hasLookedBehind;
    private Fires shown;
    private boolean hasCompetitors;
    private boolean isHopeless;
    private int restingMode = NONE;

    /**
     * What the slice is for.
     *
     * @param own the stations that it begins with
     * @param barred those that it must not get. A wait that needs one is given up.
     * @param aside those that it does not get either, and whose parts it does not wait for. Their turns at a shared station are limited.
     * @param steps those that are the response
     * @param states by mode, where the response holds
     */
    record Goal(BitSet own, BitSet barred, BitSet aside, Reads reads, Fires steps, IntFunction<LineCondition> states) {}

    /** A bound that is proved. */
    record Bound(String words, Cover cover, WaitQuery.TimeBound times) {
        int oldestIn(int mode) {
            return times.oldest().get(cover.modeOf(mode));
        }
    }

    GrowingSlice(StayProofs stays, Goal goal, long mostWork) {
        this.stays = stays;
        this.goal = goal;
        this.mostWork = mostWork;
        cluster = stays.cluster;
        shown = cluster.line.noTransitions();
        slice = cluster.graph.withSourcesOf(goal.own);
        exact = union(cluster.rungs.exactOf(goal.own), cluster.graph.counting);
    }

    BitSet stations() {
        return slice;
    }

    List<StayLimit> limits() {
        return List.copyOf(limits);
    }

    /** Whether the last proof has failed for its size, or since the line can rest. A slice with more of the line would fare no better. */
    boolean isHopeless() {
        return isHopeless;
    }

    /** Returns the mode in which the last proof has failed since the line can rest there, or {@link CoverQuery#NONE}. */
    int restingMode() {
        return restingMode;
    }

    boolean hasCompetitors() {
        return hasCompetitors;
    }

    void add(StayLimit limit) {
        limits.add(limit);
    }

    /** Goes on from the slice that the last call has left. */
    Optional<Bound> bound(BiFunction<CoverBuilder, StayClocks, WaitSides> sides, long limit) {
        while (true) {
            isHopeless = false;
            restingMode = NONE;
            Rung rung = cluster.rungs.ofSlice(goal.own, exact, slice, mostWork).withZones(zonesOutside);
            Reads reads = new Reads(
                    Streams.concat(
                                    stays.excuses().stream(),
                                    limits.stream().map(StayLimit::condition),
                                    turns.stream().flatMap(own -> own.turns().stream()))
                            .toList(),
                    List.of(shown));
            CoverBuilder builder = cluster.newCover(rung, Reads.allOf(List.of(goal.reads, reads)));
            WaitQuery query = new WaitQuery(
                    sides.apply(builder, stays.limit(builder, limits())),
                    false,
                    limit,
                    zonesOutside,
                    zonesInside,
                    turns.map(own -> own.in(builder)).orElse(UserTurns.NONE));
            Cover cover = builder.build();
            WaitQuery.TimeBound times = cluster.ask(cover, query, rung).orElse(null);
            if (times != null && times.proved()) {
                return Optional.of(new Bound(
                        turns.isPresent() ? WITH_TURNS : limits.isEmpty() ? rung.words() : WITH_LIMITS, cover, times));
            }
            boolean goesOn = times == null
                    ? coarsen()
                    : lateMarking(builder, cover, times)
                            .map(late -> refine(late, times.time()))
                            .orElse(false);
            if (!goesOn) {
                isHopeless |= times == null;
                return Optional.empty();
            }
        }
    }

    /** Gives up the zones within a wait, then the composite stations for their interfaces, and then the buffers. */
    private boolean coarsen() {
        if (zonesOutside > 1) {
            return false;
        }
        if (zonesInside > 1) {
            zonesInside = 1;
            return true;
        }
        BitSet inside = both(exact, slice);
        BitSet dropped = both(
                inside, inside.intersects(cluster.graph.composite) ? cluster.graph.composite : cluster.graph.counting);
        exact = without(exact, dropped);
        return !dropped.isEmpty() && slice.cardinality() > 1;
    }

    private Optional<LateMarking> lateMarking(CoverBuilder builder, Cover cover, WaitQuery.TimeBound times) {
        return cluster.modes.stream()
                .filter(mode -> cover.modeOf(mode) == times.lateMode())
                .findFirst()
                .map(mode -> new LateMarking(cluster.line, mode, slice, builder, Ints.toArray(times.lateTokens())));
    }

    /** Adds a limit, a station or more zones, and returns whether it has found any to add. */
    private boolean refine(LateMarking late, long time) {
        Holdups holdups =
                new Holdups(late, goal.steps.transitions().get(late.mode), goal.states.apply(late.mode), goal.aside);
        boolean lacksCompetitors =
                !without(holdups.competitors(), union(slice, goal.barred)).isEmpty();
        hasCompetitors |= lacksCompetitors;
        List<BitSet> lacking = new ArrayList<>();
        List<StayProofs.Attempt> hopeless = new ArrayList<>();
        for (Holdups.Holdup holdup : holdups.all()) {
            if (!holdup.awaited().intersects(goal.barred)) {
                StayProofs.Attempt attempt = attemptFor(holdup, late);
                BitSet beyond = holdup.transition() == NONE
                        ? both(neighboursOf(holdup.station()), attempt.stations())
                        : holdup.awaited();
                StayLimit limit = attempt.limit();
                if (limit != null && !limits.contains(limit)) {
                    behindLimits.or(hasLookedBehind ? new BitSet() : beyond);
                    return limits.add(limit);
                } else if (attempt.failsIn(late.mode)) {
                    hopeless.add(attempt);
                } else {
                    lacking.add(limit == null ? beyond : new BitSet());
                }
            }
        }
        if (lacking.stream().anyMatch(this::grow)) {
            return true;
        }
        boolean isFinite = time <= CoverNet.LONGEST_TIME;
        boolean rests = !isFinite
                && holdups.all().isEmpty()
                && holdups.competitors().isEmpty()
                && without(behindLimits, slice).isEmpty();
        if (rests || (!hopeless.isEmpty() && !lacksCompetitors)) {
            isHopeless = true;
            restingMode =
                    hopeless.stream().allMatch(attempt -> attempt.restingModes().contains(late.mode))
                            ? late.mode
                            : NONE;
            return false;
        }
        return lacking.size() + hopeless.size() == holdups.all().size()
                && (limitTurns(holdups, late)
                        || grow(holdups.competitors())
                        || lookBehindLimits()
                        || (isFinite && (showDealings() || addZones())));
    }

    /** A limit forgets how its stay relates to what goes on behind it. That mostly matters for one station only, so later limits stay as they are. */
    private boolean lookBehindLimits() {
        boolean hasGrown = grow(behindLimits);
        hasLookedBehind |= hasGrown;
        return hasGrown;
    }

    /** It is tried once for each shared station. If it does not help, the users themselves join the slice. */
    private boolean limitTurns(Holdups holdups, LateMarking late) {
        turns = Optional.empty();
        holdups.grantsToOthers().forEach((station, grants) -> {
            if (turns.isEmpty() && triedForTurns.add(station)) {
                turns = TurnLimit.prove(stays, late, grants, mostWork);
            }
        });
        return turns.isPresent();
    }

    /** Each user of a shared station gets a limit on its turn, since a slice with all of them would be too large. */
    private StayProofs.Attempt attemptFor(Holdups.Holdup holdup, LateMarking late) {
        int station = holdup.station();
        if (holdup.transition() != NONE && late.isExact(station) && late.endsTurn(holdup.transition())) {
            return stays.attempt(cluster.line.hasTokens(late.mode, holdup.transition()), new BitSet());
        }
        return goal.own.get(station) && late.isExact(station)
                ? StayProofs.Attempt.untried(neighboursOf(station))
                : stays.attempt(late.lookOf(station, goal.states.apply(late.mode)), both(slice, neighboursOf(station)));
    }

    private BitSet neighboursOf(int station) {
        return without(cluster.graph.withNeighboursOf(only(station)), only(station));
    }

    /** An interface that hides how its station deals with others may mistake two of its phases for one, and so skip a long one. */
    private boolean showDealings() {
        BitSet reduced = without(both(slice, cluster.graph.composite), exact);
        Fires before = shown;
        shown = new Fires(cluster.line.modes().stream()
                .map(mode -> reduced.stream()
                        .boxed()
                        .flatMap(station -> mode.transitionsOf().get(station).stream())
                        .filter(index -> !without(mode.guards().get(index).readStations(), slice)
                                .isEmpty())
                        .toList())
                .toList());
        return !shown.equals(before);
    }

    private boolean addZones() {
        boolean hasRoom = zonesOutside == 1 && zonesInside > 1;
        if (hasRoom) {
            zonesOutside = CoverQuery.MANY_ZONES;
            zonesInside = WaitProof.zonesInside(zonesOutside);
        }
        return hasRoom;
    }

    private boolean grow(BitSet candidates) {
        BitSet fresh = without(candidates, union(slice, goal.barred, goal.aside));
        if (!fresh.isEmpty()) {
            slice = cluster.graph.withSourcesOf(cluster.graph.withClosestOf(fresh, slice));
        }
        return !fresh.isEmpty();
    }
}
