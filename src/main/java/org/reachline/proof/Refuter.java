package org.reachline.proof;

import com.google.common.base.Suppliers;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.reachline.decide.Board;
import org.reachline.model.Move;
import org.reachline.proof.cover.BreakableQuery;
import org.reachline.proof.cover.CoverRun;
import org.reachline.proof.cover.CoverSearch;
import org.reachline.proof.cover.RunSearch;
import org.reachline.proof.cover.SafetyQuery;
import org.reachline.proof.line.Cover;
import org.reachline.proof.line.CoverBuilder;
import org.reachline.proof.line.Lemmas;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.RealRuns;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.walk.WalkNets;
import org.reachline.walk.WalkSequels;

/**
 * Turns a run that breaks a proof on interfaces into a real one, which finds races that are too narrow for random walks. The whole line is
 * searched exactly, but only along that run: its stations must show the same changes in the same order. Thread-safe.
 */
final class Refuter {
    static final String WORDS = "a search along a failed proof";

    /** Clusters of a family in which so many searches have passed their budget get no more. */
    private static final int MOST_SEARCHES_IN_VAIN = 2;

    private final Multiset<ModeCluster.Family> tooLarge = ConcurrentHashMultiset.create();

    /** The budget of one search. */
    private final long mostWork;

    private final CoverRuns runs;
    /** Guards the walks and the interpreter. */
    private final ReentrantLock lock = new ReentrantLock();

    private final Supplier<EntryWalks> entries;
    private final Supplier<WalkSequels> sequels;
    private final Supplier<Interpreter> interpreter;

    /** Adds a question's facts and signals to a cover, and gives its query once that is built. */
    interface Poser extends Function<CoverBuilder, Function<Cover, BreakableQuery>> {}

    Refuter(Board board, CoverRuns runs, Supplier<WalkNets> nets, long mostWork) {
        this.mostWork = mostWork;
        this.runs = runs;
        entries = Suppliers.memoize(
                () -> new EntryWalks(nets.get(), board.questions().model()));
        sequels = Suppliers.memoize(() -> new WalkSequels(board, nets.get()));
        interpreter = Suppliers.memoize(() -> new Interpreter(board.questions().model()));
    }

    /** Seeks a real run that breaks a query, and posts all that it and walks after it show. */
    void seek(ModeCluster cluster, Rung rung, Reads reads, Poser poser) {
        if (!isAffordable(cluster)) {
            return;
        }
        CoverBuilder builder = cluster.newCover(rung, reads);
        Function<Cover, BreakableQuery> query = poser.apply(builder);
        Cover cover = builder.build();
        explore(cluster, cover, search -> RunSearch.breaking(search, query.apply(cover)))
                .flatMap(run -> realRun(cluster, sightsOf(run, builder, cover), poser, false))
                .ifPresent(moves -> locked(() -> {
                    sequels.get().goOnFrom(moves);
                    return true;
                }));
    }

    /** Returns real moves to a state of one mode that looks like the end of a cover's run. */
    Optional<List<Move>> follow(ModeCluster cluster, CoverRun run, CoverBuilder builder, Cover cover, int mode) {
        if (!isAffordable(cluster)) {
            return Optional.empty();
        }
        List<IntFunction<LineCondition>> sights = sightsOf(run, builder, cover);
        IntFunction<LineCondition> last = sights.getLast();
        sights.add(own -> own == mode ? last.apply(own) : LineCondition.constant(false));
        return realRun(cluster, sights, _ -> _ -> new SafetyQuery(List.of(), new BitSet(), false, 1), true);
    }

    /** Returns what the line must look like at each marking of a run, in each mode. */
    private static List<IntFunction<LineCondition>> sightsOf(CoverRun run, CoverBuilder builder, Cover cover) {
        List<IntFunction<LineCondition>> sights = new ArrayList<>();
        for (CoverRun.Visit visit : run.visits()) {
            sights.add(mode -> cover.modeOf(mode) == visit.mode()
                    ? builder.appearanceOf(visit.tokens(), mode)
                    : LineCondition.constant(false));
        }
        return sights;
    }

    private Optional<List<Move>> realRun(
            ModeCluster cluster, List<IntFunction<LineCondition>> sights, Poser poser, boolean endsAtLastSight) {
        CoverBuilder builder = new CoverBuilder(
                cluster.line, cluster.boundaries, cluster.modes, cluster.graph.stations, Map.of(), Lemmas.NONE);
        builder.keepModesApart();
        builder.allowLargeCounters();
        Function<Cover, BreakableQuery> query = poser.apply(builder);
        RunSearch.Guide guide = new RunSearch.Guide(
                sights.size(),
                (position, mode) -> builder.surely(sights.get(position).apply(cluster.modes.get(mode))),
                endsAtLastSight);
        Cover whole = builder.build();
        return explore(cluster, whole, search -> RunSearch.breaking(search, query.apply(whole), guide))
                .flatMap(run -> locked(() -> entries.get()
                        .pathTo(cluster.modes.get(run.visits().getFirst().mode()))
                        .flatMap(approach -> {
                            List<Move> moves = new ArrayList<>(approach);
                            moves.addAll(builder.realMovesOf(run));
                            return RealRuns.edgesOf(moves, interpreter.get());
                        })));
    }

    private boolean isAffordable(ModeCluster cluster) {
        return mostWork > 0 && tooLarge.count(cluster.family()) < MOST_SEARCHES_IN_VAIN;
    }

    private Optional<CoverRun> explore(
            ModeCluster cluster, Cover cover, Function<CoverSearch, Optional<CoverRun>> search) {
        Optional<Optional<CoverRun>> ended = runs.explore(cover.net(), mostWork, search.andThen(Optional::of));
        if (ended.isEmpty()) {
            tooLarge.add(cluster.family());
        }
        return ended.flatMap(run -> run);
    }

    private <T> T locked(Supplier<T> work) {
        lock.lock();
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }
}
