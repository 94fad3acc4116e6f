package org.reachline.proof;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.model.ClaimScope;
import org.reachline.model.Fairness;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.cover.CoverQuery;
import org.reachline.proof.cover.InterfaceQuery;
import org.reachline.proof.cover.PathQuery;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.cover.WaitQuery;
import org.reachline.proof.line.Boundaries;
import org.reachline.proof.line.Boundary;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationInterface;
import org.reachline.proof.line.StationLine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Some modes that are proved together, since switches carry state among them and to no other. It has their stations' interfaces, and what
 * is proved of them so far. Thread-safe, but nothing else adds lemmas while its assumptions are proved.
 */
final class ModeCluster {
    private static final Logger LOG = LoggerFactory.getLogger(ModeCluster.class);

    /** A station with more phases gains nothing from an interface. */
    private static final int MOST_PHASES = 200;

    private static final long INTERFACE_WORK = 5_000_000;

    final StationLine line;
    final List<Boundary> boundaries;
    final List<Integer> modes;
    final StationGraph graph;
    final Rungs rungs;
    final CoverRuns runs;
    final Refuter refuter;

    /** All are proved. */
    volatile Lemmas lemmas = Lemmas.NONE;

    private final Board board;

    private final Reads faults;
    private final Map<Optional<ProgressProofs.AllPaths>, ProgressProofs> progressProofs = new ConcurrentHashMap<>();
    private final Map<Effort, Supplier<RunOutProofs>> runOutProofs = new ConcurrentHashMap<>();
    /** Whether a search for paths, which never ends early, has had room for the whole line. */
    private volatile boolean lineFits;

    private Lemmas reviewed = Lemmas.NONE;
    private List<Excess> excesses = new CopyOnWriteArrayList<>();

    /** The urgent switches that may be taken again and again in one instant. */
    private final Supplier<Set<LineSwitch>> loopingSwitches = Suppliers.memoize(this::findLoopingSwitches);

    /** All that an interface rests on. */
    private record Source(StationLine line, List<Integer> modes, Boundary boundary, Lemmas lemmas) {}

    /** All that the boundaries within a slice rest on. */
    private record Slice(StationLine line, BitSet stations, BitSet watched) {}

    /** Clusters with the same stations and as many modes are mostly the products of one line, which differ only in their times. */
    record Family(BitSet stations, int modeCount) {}

    /** A kind of query whose search has passed its budget on a rung. */
    private record Excess(Class<?> kind, Rung rung) {}

    ModeCluster(
            Board board,
            StationLine line,
            List<Boundary> boundaries,
            List<Integer> modes,
            CoverRuns runs,
            Refuter refuter) {
        this.board = board;
        this.line = line;
        this.boundaries = boundaries;
        this.modes = modes;
        this.runs = runs;
        this.refuter = refuter;
        graph = new StationGraph(line, modes);
        rungs = new Rungs(graph);
        faults = new Reads(List.of(), List.of(line.anytimeTransitions()));
    }

    /** Returns the cluster of all modes, with all lemmas of those that it is made of. */
    static ModeCluster unionOf(List<ModeCluster> all) {
        ModeCluster first = all.getFirst();
        if (all.size() == 1) {
            return first;
        }
        ModeCluster union = new ModeCluster(
                first.board,
                first.line,
                first.boundaries,
                all.stream().flatMap(some -> some.modes.stream()).sorted().toList(),
                first.runs,
                first.refuter);
        union.lemmas = all.stream().map(some -> some.lemmas).reduce(Lemmas.NONE, Lemmas::and);
        return union;
    }

    Family family() {
        return new Family(graph.stations, modes.size());
    }

    /** Has the clusters of each family take each other's word for what is too large. Nothing else uses them meanwhile. */
    static void shareExcesses(List<ModeCluster> all) {
        Map<Family, List<Excess>> shared = new HashMap<>();
        all.forEach(cluster -> cluster.excesses = shared.computeIfAbsent(cluster.family(), _ -> cluster.excesses));
    }

    private Set<LineSwitch> findLoopingSwitches() {
        List<LineSwitch> urgent = modes.stream()
                .flatMap(mode -> line.switchesFrom(mode).stream())
                .filter(change -> change.declared().urgent())
                .toList();
        return urgent.isEmpty() ? Set.of() : new ZenoProof(line, List.of()).catching(urgent);
    }

    boolean hasLoopingSwitches() {
        return !loopingSwitches.get().isEmpty();
    }

    /** Returns the effort to spend on slices. The largest cost more than a line that fits, and show less. */
    Effort onSlices(Effort effort) {
        return effort == Effort.ALL && lineFits ? Effort.LARGE_LINE : effort;
    }

    Errand errandFor(List<Question> questions, Effort effort) {
        return new Errand(board, questions, effort);
    }

    boolean isWholeLine(Rung rung) {
        return rung.stations().equals(graph.stations);
    }

    /** Whether a run that breaks a proof on a rung may well be a real one. */
    boolean canGuideRuns(Rung rung) {
        return isWholeLine(rung)
                && StationGraph.without(graph.deep, rung.exact()).isEmpty();
    }

    /** Whether a kind of query is worth trying on a rung, after what others have cost. A slice with a small budget gets hulls only if it is too large without. */
    boolean mayFit(Class<?> kind, Rung rung) {
        boolean isSliceOfHulls = rung.mostZones() == 1 && rung.mostWork() <= Effort.SLICES.sliceWork;
        if (isTooLarge(kind, rung)) {
            Errand.current().ifPresent(errand -> errand.noteSearch(this, rung, false));
            return false;
        }
        return !isSliceOfHulls || isTooLarge(kind, rung.withZones(CoverQuery.MANY_ZONES));
    }

    /** No search is smaller than one for safety. */
    boolean isTooLarge(Class<?> kind, Rung rung) {
        return excesses.stream()
                .anyMatch(known ->
                        (known.kind == kind || known.kind == SafetyQuery.class) && rung.isHarderThan(known.rung));
    }

    /** Returns nothing if the search passes the rung's budget. */
    <A> Optional<A> ask(Cover cover, CoverQuery<A> query, Rung rung) {
        Class<?> kind = query.getClass();
        // Only a wait's own searches can be put off. Its lemmas are shared with others, which may be waiting for them.
        Errand.current().filter(_ -> kind == WaitQuery.class).ifPresent(errand -> errand.putOffIfDear(rung));
        Stopwatch watch = Stopwatch.createStarted();
        CoverRuns.Outcome<A> outcome = runs.attempt(cover.net(), query, rung.mostWork());
        Optional<A> answer = outcome.solved().map(CoverRuns.Solved::answer);
        LOG.debug(
                "modes {}, {} on {} in {} ms: {}",
                modes,
                kind.getSimpleName(),
                rung,
                watch.elapsed().toMillis(),
                answer);
        if (answer.isEmpty() && !outcome.overflows()) {
            excesses.add(new Excess(kind, rung));
        } else if (answer.isPresent() && isWholeLine(rung) && kind == PathQuery.class) {
            lineFits = true;
        }
        Errand.current().ifPresent(errand -> errand.noteSearch(this, rung, answer.isPresent()));
        return answer;
    }

    CoverBuilder newCover(Rung rung, Reads reads) {
        return newCover(rung, reads, lemmas);
    }

    /** Its interfaces show each {@code anytime} step. If one hid a fault, the opponent could have that again and again. */
    CoverBuilder newGame(Rung rung, Reads reads, TimeProofs time) {
        CoverBuilder builder = newCover(rung, Reads.allOf(List.of(reads, faults)));
        builder.timeDivergesIn(time::timeDiverges);
        return builder;
    }

    /** Whether one of a station's {@code anytime} transitions comes where the station would wait, and so is no fault. */
    boolean isOperators(Fires step, int station) {
        return modes.stream()
                .anyMatch(mode -> step.transitions().get(mode).stream()
                        .map(line.mode(mode).transitionsOf().get(station)::indexOf)
                        .anyMatch(boundaries.get(station).tracked()::contains));
    }

    /** Returns a station's part of each input of another. */
    List<Fires> eventsSentBy(int station) {
        return boundaries.stream()
                .flatMap(boundary -> boundary.inputs().stream())
                .map(input -> Boundary.partOf(input, line, owner -> owner == station))
                .filter(own -> !own.isEmpty())
                .distinct()
                .toList();
    }

    /** Has progress proved anew if there are new lemmas. Nothing else uses the cluster meanwhile. */
    void reviewProgress() {
        if (!lemmas.equals(reviewed)) {
            forgetProgress();
        }
    }

    /** Has all tried again that seemed too large, and progress proved anew. Nothing else uses the cluster meanwhile. */
    void forgetExcesses() {
        excesses.clear();
        forgetProgress();
    }

    private void forgetProgress() {
        progressProofs.clear();
        runOutProofs.clear();
        reviewed = lemmas;
    }

    synchronized void addInvariant(int mode, LineCondition invariant) {
        lemmas = lemmas.withInvariant(mode, invariant);
    }

    /** Returns what is proved to come on some path or on all. */
    ProgressProofs progressProofs(ProgressProofs.@Nullable AllPaths paths, TimeProofs time) {
        return progressProofs.computeIfAbsent(Optional.ofNullable(paths), _ -> new ProgressProofs(this, time, paths));
    }

    /** Proves it once for each effort. */
    RunOutProofs runOutProofs(TimeProofs time, Effort effort) {
        return runOutProofs
                .computeIfAbsent(
                        effort, _ -> Suppliers.memoize(() -> new RunOutProofs(this, time, declaredFairness(), effort)))
                .get();
    }

    private Fairness declaredFairness() {
        return board.questions().properties().stream()
                .map(property -> property.claim().scope())
                .filter(scope -> !scope.isLocal() && scope.hasFairness())
                .map(ClaimScope::fairness)
                .findFirst()
                .orElse(Fairness.NONE);
    }

    /** Begins a cover whose interfaces also show what a question reads. It is sure to be built. */
    CoverBuilder newCover(Rung rung, Reads reads, Lemmas granted) {
        BitSet exact = (BitSet) rung.stations().clone();
        Map<Integer, StationInterface> faces = new HashMap<>();
        Supplier<IntFunction<Boundary>> seen = Suppliers.memoize(() -> boundariesOn(rung, reads));
        rung.stations().stream()
                .filter(station -> !rung.exact().get(station))
                .forEach(station -> interfaceOf(seen.get().apply(station).showing(reads, line), granted)
                        .ifPresent(face -> faces.put(station, rung.isTimeless() ? face.withoutTimes() : face)));
        faces.keySet().forEach(exact::clear);
        if (faces.values().stream().anyMatch(StationInterface::relaysEvents)
                && new CoverBuilder(line, boundaries, modes, exact, faces, granted).hasEdgesThatForceEachOther()) {
            faces.values().removeIf(StationInterface::relaysEvents);
            exact.or(rung.stations());
            faces.keySet().forEach(exact::clear);
        }
        CoverBuilder builder = new CoverBuilder(line, boundaries, modes, exact, faces, granted);
        if (isWholeLine(rung) || rung.mostWork() > Effort.SLICES.sliceWork) {
            builder.allowLargeCounters();
        }
        builder.urgentLoopsCanHave(loopingSwitches.get()::contains);
        if (rung.isPrecise()) {
            builder.keepModesApart();
        }
        return builder;
    }

    private IntFunction<Boundary> boundariesOn(Rung rung, Reads reads) {
        if (isWholeLine(rung)) {
            return boundaries::get;
        }
        BitSet watched = new Reads(List.of(), reads.steps()).stations(line, modes);
        Map<Integer, Boundary> narrow = runs.kept.get(
                new Slice(line, rung.stations(), watched),
                () -> Boundaries.among(line, rung.stations(), watched),
                own -> own);
        return station -> requireNonNull(narrow.get(station));
    }

    private Optional<StationInterface> interfaceOf(Boundary boundary, Lemmas granted) {
        Source source = new Source(
                line, modes, boundary, granted.about(boundary.station().index()));
        return runs.kept.get(
                source,
                () -> infer(source),
                face -> List.of(
                        boundary,
                        source.lemmas,
                        face.stream().map(StationInterface::automaton).toList()));
    }

    private Optional<StationInterface> infer(Source source) {
        BitSet alone = StationGraph.only(source.boundary.station().index());
        CoverBuilder builder = new CoverBuilder(line, boundaries, modes, alone, Map.of(), source.lemmas);
        builder.watch(source.boundary);
        Cover cover = builder.build();
        return runs.solve(
                        cover.net(),
                        new InterfaceQuery(MOST_PHASES, source.boundary.eventSignals(), source.boundary.quietInputs()),
                        INTERFACE_WORK)
                .map(solved -> {
                    LOG.debug("modes {}, {}: {}", modes, source.boundary.station(), solved);
                    modes.stream()
                            .filter(mode -> line.mode(mode).stations().intersects(alone))
                            .forEach(mode -> source.boundary
                                    .station()
                                    .instances()
                                    .forEach(instance -> board.noteReuse(mode, instance, solved.fromStore())));
                    return new StationInterface(source.boundary, solved.answer(), cover.modeOf());
                });
    }
}
