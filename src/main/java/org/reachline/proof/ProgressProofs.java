package org.reachline.proof;

import static org.reachline.proof.cover.CoverQuery.NONE;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.Fairness;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.ProgressGoal.Attempt;
import org.reachline.proof.cover.PathFormula.FairSignals;
import org.reachline.proof.cover.PathFormula.Inevitable;
import org.reachline.proof.cover.RegionQuery;
import org.reachline.proof.cover.SurePath;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;

/**
 * Proves when the {@link ProgressGoal}s of a cluster come: that a full buffer gets room again, or that a lock is given back. A slice then need
 * not have the rest of the line to make progress. Each goal is proved on a few stations, with the lemmas so far for all that those wait for. So
 * progress spreads along the line, and no lemma rests on itself. Thread-safe.
 */
final class ProgressProofs {

    private static final int STATIONS_OF_A_SMALL_SLICE = 4;

    private final ModeCluster cluster;
    private final TimeProofs time;
    private final @Nullable AllPaths paths;
    private final ReentrantLock proving = new ReentrantLock();

    /** The lock guards these three. The second has the lemmas that each attempt was last given. */
    private final Set<Attempt> attempts = new LinkedHashSet<>();

    private final Map<Attempt, List<ProgressLemma>> tried = new HashMap<>();

    private final Set<Attempt> tooLarge = new HashSet<>();

    /** Each new lemma replaces the map. */
    private volatile Map<Attempt, ProgressLemma> lemmas = Map.of();

    /** Each effort, and each effort with a buffer, whose attempts have been made. */
    private final Set<List<?>> done = ConcurrentHashMap.newKeySet();

    /**
     * The paths that keep some lines, take only some switches, and let time diverge.
     *
     * @param acrossRestarts whether some of those keep nothing. The cluster then has all modes.
     */
    record AllPaths(Fairness fairness, Set<LineSwitch> switches, boolean acrossRestarts) {}

    /** @param paths those on each of which a goal must come, or null if it is enough that some path by steps has it */
    ProgressProofs(ModeCluster cluster, TimeProofs time, @Nullable AllPaths paths) {
        this.cluster = cluster;
        this.time = time;
        this.paths = paths;
    }

    /** Proves all that an effort allows for a question about some stations, and returns itself. */
    ProgressProofs provedFor(BitSet stations, Effort effort) {
        Effort onSlices = cluster.onSlices(effort);
        proveOnce(List.of(onSlices), onSlices, () -> ProgressGoal.attemptsIn(cluster, onSlices));
        if (effort != Effort.LEMMAS) {
            StationGraph.both(stations, cluster.graph.deep).stream()
                    .forEach(buffer -> proveOnce(
                            List.of(effort, buffer),
                            onSlices,
                            () -> ProgressGoal.attemptsOnTheLine(buffer, cluster, effort)));
        }
        return this;
    }

    private void proveOnce(List<?> key, Effort effort, Supplier<List<Attempt>> further) {
        if (!done.contains(key)) {
            proving.lock();
            try {
                attempts.addAll(further.get());
                tried.keySet().removeAll(tooLarge);
                tooLarge.clear();
                proveInRounds(effort.lemmaWork);
                done.add(key);
            } finally {
                proving.unlock();
            }
        }
    }

    /** A large slice is searched again whenever it gets a new lemma. So the small ones first show all that they can. */
    private void proveInRounds(long mostWork) {
        Map<Boolean, List<Attempt>> bySmallness = attempts.stream()
                .collect(Collectors.partitioningBy(
                        attempt -> attempt.slice().stations().cardinality() <= STATIONS_OF_A_SMALL_SLICE));
        Runnable small = () -> sweep(bySmallness.getOrDefault(true, List.of()), mostWork, () -> {});
        small.run();
        sweep(bySmallness.getOrDefault(false, List.of()), mostWork, small);
    }

    /** Goes to and fro through some attempts while any gains. */
    private void sweep(List<Attempt> some, long mostWork, Runnable afterGain) {
        boolean gaining = true;
        for (int round = 0; gaining && round <= 2 * cluster.graph.stations.cardinality(); round++) {
            gaining = false;
            for (Attempt attempt : round % 2 == 0 ? some : some.reversed()) {
                if (gains(attempt, mostWork)) {
                    gaining = true;
                    afterGain.run();
                }
            }
        }
    }

    private boolean gains(Attempt attempt, long mostWork) {
        if (lemmas.values().stream().anyMatch(known -> settles(known, attempt))) {
            return false;
        }
        List<ProgressLemma> given = lemmasGivenTo(attempt);
        if (given.equals(tried.put(attempt, given))) {
            return false;
        }
        Optional<ProgressLemma> found = prove(attempt, given, mostWork);
        if (found.isEmpty()) {
            tooLarge.add(attempt);
        }
        Optional<ProgressLemma> news = found.filter(lemma -> isNews(attempt, lemma));
        news.ifPresent(lemma -> lemmas = ImmutableMap.<Attempt, ProgressLemma>builder()
                .putAll(lemmas)
                .put(attempt, lemma)
                .buildKeepingLast());
        return news.isPresent();
    }

    /** The whole line needs none, and without them its equal parts can be sorted. */
    private List<ProgressLemma> lemmasGivenTo(Attempt attempt) {
        return cluster.isWholeLine(attempt.slice())
                ? List.of()
                : lemmasFor(attempt.slice()).stream()
                        .filter(lemma -> !lemma.goal().equals(attempt.goal()))
                        .toList();
    }

    /** Whether a lemma holds everywhere, and so leaves an attempt with as many stations nothing to show. */
    private static boolean settles(ProgressLemma lemma, Attempt attempt) {
        return lemma.goal().equals(attempt.goal())
                && StationGraph.without(
                                lemma.slice().stations(), attempt.slice().stations())
                        .isEmpty()
                && lemma.region().values().stream().allMatch(LineCondition.constant(true)::equals);
    }

    private boolean isNews(Attempt attempt, ProgressLemma lemma) {
        ProgressLemma known = lemmas.get(attempt);
        return known == null
                ? !lemma.region().values().stream().allMatch(LineCondition.constant(false)::equals)
                : !known.region().equals(lemma.region());
    }

    List<ProgressLemma> all() {
        return List.copyOf(lemmas.values());
    }

    private List<ProgressLemma> lemmasFor(Rung rung) {
        return lemmas.values().stream().filter(lemma -> lemma.helps(rung)).toList();
    }

    private Optional<ProgressLemma> prove(Attempt attempt, List<ProgressLemma> given, long mostWork) {
        Rung rung = attempt.slice().withAtLeast(mostWork);
        if (cluster.isTooLarge(RegionQuery.class, rung)) {
            return Optional.empty();
        }
        Reads reads = new Reads(
                List.of(attempt.goal().state()), List.of(attempt.goal().steps()));
        CoverBuilder builder = paths == null
                ? cluster.newGame(rung, reads, time)
                : cluster.newCover(rung, FairLines.addTo(reads, paths.fairness));
        List<LineCondition> observables =
                observablesOf(attempt).stream().filter(builder::knows).toList();
        observables.forEach(observable -> builder.fact(_ -> observable, false));
        int goal = builder.signal(attempt.goal().steps()).orElseThrow();
        int state = builder.fact(_ -> attempt.goal().state(), false);
        List<Fires> operators = new ArrayList<>();
        boolean sorted = cluster.isWholeLine(rung);
        RegionQuery query;
        if (paths == null) {
            addSurePaths(builder, given).forEach(lemma -> operators.add(lemma.operators()));
            query = new RegionQuery(
                    observables.size(), goal, state, null, addOperators(builder, attempt, operators), NONE, sorted);
        } else {
            if (paths.acrossRestarts) {
                builder.have(CoverBuilder.Switches.ALL);
            }
            FairSignals lines = withLemmas(FairLines.signalsIn(builder, paths.fairness), builder, given);
            query = new RegionQuery(
                    observables.size(), goal, state, lines, List.of(), builder.mark(paths.switches::contains), sorted);
        }
        Cover cover = builder.build();
        return cluster.ask(cover, query, rung).map(regions -> {
            List<LineCondition> byCoverMode = regions.modes().stream()
                    .map(split -> split.sure().isEmpty()
                            ? LineCondition.constant(false)
                            : ProgressLemma.regionOf(split, observables))
                    .toList();
            Map<Integer, LineCondition> region = new HashMap<>();
            cluster.modes.forEach(mode -> region.put(mode, byCoverMode.get(cover.modeOf(mode))));
            List<Fires> used = new ArrayList<>(List.of(cluster.line.noTransitions()));
            regions.used().stream().mapToObj(operators::get).forEach(used::add);
            return new ProgressLemma(attempt.goal(), attempt.slice(), region, Fires.anyOf(used));
        });
    }

    /** Those of the goal's station come first. All of a whole line's would be too many. */
    private List<LineCondition> observablesOf(Attempt attempt) {
        BitSet others = cluster.isWholeLine(attempt.slice())
                ? new BitSet()
                : attempt.slice().stations();
        return IntStream.concat(IntStream.of(attempt.goal().station()), others.stream())
                .distinct()
                .boxed()
                .flatMap(station -> cluster.boundaries.get(station).observedConditions().stream())
                .toList();
    }

    /** Adds each operator's transition to a list, and returns their signals. A path that needed a fault would let the opponent have it too. */
    private List<Integer> addOperators(CoverBuilder builder, Attempt attempt, List<Fires> operators) {
        List<Integer> signals = new ArrayList<>();
        List<Fires> steps = attempt.slice().stations().stream()
                .boxed()
                .flatMap(station -> cluster.line.anytimeTransitionsOf(station).stream()
                        .filter(step -> cluster.isOperators(step, station)))
                .toList();
        // One signal for all keeps equal stations alike.
        (cluster.isWholeLine(attempt.slice()) && steps.size() > 1 ? List.of(Fires.anyOf(steps)) : steps)
                .forEach(operator -> builder.signal(operator).ifPresent(signal -> {
                    operators.add(operator);
                    signals.add(signal);
                }));
        return signals;
    }

    /** Gives the games on a cover on some rung the lemmas on some path. */
    void addSurePaths(CoverBuilder builder, Rung rung) {
        var _ = addSurePaths(builder, lemmasFor(rung));
    }

    /** Returns those that it could add. */
    private static List<ProgressLemma> addSurePaths(CoverBuilder builder, List<ProgressLemma> given) {
        List<ProgressLemma> added = new ArrayList<>();
        for (ProgressLemma lemma : given) {
            builder.signal(lemma.operators())
                    .ifPresent(operators -> inCover(lemma, builder).ifPresent(own -> {
                        builder.add(new SurePath(own.region(), own.signal(), own.state(), NONE, operators));
                        added.add(lemma);
                    }));
        }
        return added;
    }

    /** Adds the lemmas on all paths to some lines of a cover on some rung. */
    FairSignals withLemmas(FairSignals lines, CoverBuilder builder, Rung rung) {
        return withLemmas(lines, builder, lemmasFor(rung));
    }

    private static FairSignals withLemmas(FairSignals lines, CoverBuilder builder, List<ProgressLemma> given) {
        return new FairSignals(
                lines.fair(),
                lines.rare(),
                given.stream()
                        .flatMap(lemma -> inCover(lemma, builder).stream())
                        .toList());
    }

    /** Returns nothing if an interface hides the goal. */
    private static Optional<Inevitable> inCover(ProgressLemma lemma, CoverBuilder builder) {
        return builder.signal(lemma.goal().steps()).stream()
                .boxed()
                .findAny()
                .map(goal -> new Inevitable(
                        builder.fact(mode -> lemma.region().getOrDefault(mode, LineCondition.constant(false)), false),
                        goal,
                        builder.fact(_ -> lemma.goal().state(), true)));
    }
}
