package org.reachline.proof;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.decide.Board;
import org.reachline.decide.Decider;
import org.reachline.decide.IdleTransitions;
import org.reachline.decide.Resources;
import org.reachline.model.ordering.DisjointSets;
import org.reachline.proof.line.Boundaries;
import org.reachline.proof.line.Boundary;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.StationLine;
import org.reachline.walk.WalkNets;

/**
 * Passes what can be proved without exploring the whole model: on single stations, on their neighbours' interfaces, and on the whole line
 * with each large station replaced by its interface. Where a proof fails, it seeks a real run that shows why. It makes a pass for each {@link Effort}, while a required
 * question is open.
 */
public final class Ladder implements Decider {
    static final long REFUTING_WORK = 10_000_000;

    /** In stations. A longer line seldom fits the first budget for whole lines. */
    private static final int SHORT_LINE = 16;

    private final Decider beforeLargePasses;
    private final long refutingWork;
    private final long triflingWork;
    private final boolean seeksBottoms;

    public Ladder() {
        this((_, _) -> {});
    }

    /** @param beforeLargePasses runs once, whether or not those passes are needed. It may find a failure for less than they would spend. */
    public Ladder(Decider beforeLargePasses) {
        this(beforeLargePasses, REFUTING_WORK, CoverRuns.TRIFLING_WORK, true);
    }

    /**
     * @param refutingWork the budget of a search for a real run, in moves. With none, a false claim climbs every rung.
     * @param triflingWork that of {@link CoverRuns}
     * @param seeksBottoms without the {@link BottomProofs}, the covers must answer all questions about paths
     */
    Ladder(Decider beforeLargePasses, long refutingWork, long triflingWork, boolean seeksBottoms) {
        this.beforeLargePasses = beforeLargePasses;
        this.refutingWork = refutingWork;
        this.triflingWork = triflingWork;
        this.seeksBottoms = seeksBottoms;
    }

    @Override
    public void decide(Board board, Resources resources) {
        Supplier<StationLine> line =
                Suppliers.memoize(() -> new StationLine(board.questions().model()));
        CoverRuns runs = new CoverRuns(resources, triflingWork);
        Supplier<Climb> climb = Suppliers.memoize(() -> new Climb(board, line.get(), runs, resources, refutingWork));
        // The stations of a flat model are a guess, whose interfaces may hide what a proof needs.
        Supplier<Optional<Climb>> ungrouped = Suppliers.memoize(
                () -> line.get().ungrouped().map(own -> new Climb(board, own, runs, resources, refutingWork)));
        for (Effort effort : Effort.values()) {
            if (effort == Effort.LEMMAS) {
                beforeLargePasses.decide(board, resources);
            }
            if (effort == Effort.ALL && !board.isDecided()) {
                runs.stopGuessingSizes();
                Stream.concat(Stream.of(climb.get()), ungrouped.get().stream()).forEach(Climb::forgetExcesses);
            }
            // A count must settle the transitions that the cheap passes leave in doubt, since most of those do fire.
            if (!board.isDecided() || (!effort.hasLemmas() && IdleTransitions.areRequired(board))) {
                climb.get().pass(effort, seeksBottoms);
            }
            if (!board.isDecided() && effort != Effort.SLICES) {
                ungrouped.get().ifPresent(other -> other.pass(effort, false));
            }
        }
    }

    /** One call's work. */
    private static final class Climb {
        private final Board board;
        private final Resources resources;
        private final List<ModeCluster> clusters;
        private final List<AssumptionProofs> assumptions;
        private final OpenDuties duties;
        private final SafetyProofs safety;
        private final TimeProofs time;
        private final List<PathGoal> pathGoals;
        private final BottomProofs bottoms;

        Climb(Board board, StationLine line, CoverRuns runs, Resources resources, long refutingWork) {
            this.board = board;
            this.resources = resources;
            List<Boundary> boundaries = Boundaries.of(line);
            Supplier<WalkNets> nets = Suppliers.memoize(() -> new WalkNets(line.model()));
            Refuter refuter = new Refuter(board, runs, nets, refutingWork);
            clusters = joinedModes(line).stream()
                    .map(modes -> new ModeCluster(board, line, boundaries, modes, runs, refuter))
                    .toList();
            ModeCluster.shareExcesses(clusters);
            Map<Cover.Port, Set<BitSet>> guess = ArrivalGuess.of(line, boundaries, nets);
            assumptions = clusters.stream()
                    .map(cluster -> new AssumptionProofs(cluster, guess))
                    .toList();
            duties = new OpenDuties(board, line);
            safety = new SafetyProofs(duties, line);
            time = new TimeProofs(board, line);
            pathGoals = PathGoals.of(board, line);
            bottoms = new BottomProofs(board, line, time, new IdleLemmas(board, line, clusters));
        }

        private static List<List<Integer>> joinedModes(StationLine line) {
            DisjointSets joined = new DisjointSets(line.modes().size());
            line.switches().stream()
                    .filter(LineSwitch::keepsAnything)
                    .forEach(change -> joined.join(change.source(), change.target()));
            return List.copyOf(IntStream.range(0, line.modes().size())
                    .boxed()
                    .collect(groupingBy(joined::leastWith, TreeMap::new, toList()))
                    .values());
        }

        private Lemmas allLemmas() {
            return clusters.stream().map(cluster -> cluster.lemmas).reduce(Lemmas.NONE, Lemmas::and);
        }

        /** @param seeksBottoms whether to try the {@link BottomProofs}, which do not depend on the stations */
        void pass(Effort effort, boolean seeksBottoms) {
            // The first passes are cheap, and also settle warnings. The later ones may search on for minutes.
            PassWork work = new PassWork(resources, () -> effort.hasLemmas() && board.isDecided());
            assumptions.forEach(own -> work.add(() -> own.prove(effort)));
            work.doAll();
            beginSafety(effort, work);
            duties.postUnenteredModes();
            clusters.forEach(ModeCluster::reviewProgress);
            Runnable addBottoms = () -> {
                if (seeksBottoms) {
                    work.add(() -> bottoms.prove(pathGoals, allLemmas(), effort, resources));
                }
            };
            // One search of a short line mostly answers all goals for less than the solver needs, and can be stored.
            boolean isLineFirst = effort.compareTo(Effort.LINE) <= 0
                    && clusters.stream().allMatch(cluster -> cluster.graph.stations.cardinality() <= SHORT_LINE);
            if (!isLineFirst) {
                addBottoms.run();
            }
            WaitRounds waits = new WaitRounds(board, clusters, time, effort);
            waits.begin(work);
            Map<PathGoal, BitSet> known;
            do {
                known = winningEntries();
                provePaths(known, effort, work, isLineFirst && effort == Effort.LINE ? addBottoms : () -> {});
            } while (!known.equals(winningEntries()) && !board.isDecided());
            waits.end(work);
            duties.postUnenteredModes();
        }

        /** Invariants are lemmas for the rest, so they come first. In the later passes, a hard one must not hold that up, unless it is a bound, which all else needs. */
        private void beginSafety(Effort effort, PassWork work) {
            clusters.forEach(cluster -> work.add(() -> {
                safety.prove(cluster, effort);
                time.prove(cluster);
            }));
            if (!effort.hasLemmas() || !clusters.stream().allMatch(time::isBounded)) {
                work.doAll();
            }
        }

        /** Also does the work that has been added before. */
        private void provePaths(Map<PathGoal, BitSet> goals, Effort effort, PassWork work, Runnable afterLines) {
            List<PathProofs> paths = clusters.stream()
                    .map(cluster -> new PathProofs(cluster, goals, time, effort))
                    .toList();
            Runnable addLines = () -> paths.forEach(own -> work.add(own::proveTogether));
            Runnable addSlices = () -> work.addInTurns(
                    paths.stream().map(PathProofs::provingOnSlices).toList());
            // A small line answers all goals for less than their slices cost. A large one may be too large, and the
            // largest mostly is.
            List<Runnable> order = switch (effort) {
                case SLICES, LINE -> List.of(addLines, work::doAll, afterLines, work::doAll, addSlices);
                case LEMMAS, LARGE_LINE -> List.of(addLines, addSlices);
                case ALL -> List.of(addSlices, addLines);
            };
            order.forEach(Runnable::run);
            work.doAll();
            work.addInTurns(paths.stream().map(PathProofs::provingOnLines).toList());
            work.doAll();
        }

        void forgetExcesses() {
            clusters.forEach(ModeCluster::forgetExcesses);
        }

        private Map<PathGoal, BitSet> winningEntries() {
            Map<PathGoal, BitSet> entries = new LinkedHashMap<>();
            pathGoals.forEach(goal -> entries.put(goal, goal.winningEntries()));
            return entries;
        }
    }
}
