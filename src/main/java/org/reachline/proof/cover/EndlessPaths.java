package org.reachline.proof.cover;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.proof.cover.PathFormula.FairSignals;
import org.reachline.proof.cover.PathFormula.Inevitable;

/**
 * Finds the markings of a cover from which a real path may stay among some markings and edges for ever, while time diverges and
 * {@code fair} and {@code rare} are kept. A path that ends at rest is one that stays in its last marking.
 *
 * <p>Such a path ends up in one strongly connected part. From each part it removes what no such path can meet infinitely often, and looks
 * again at the rest. Use once, on one thread.
 */
final class EndlessPaths {
    /** The markings and the edges that such a path may meet infinitely often. */
    final BitSet divergent = new BitSet();

    final BitSet repeating = new BitSet();

    private final Arena arena;
    private final CoverGraph graph;
    private final FairSignals fairness;
    private final MarkingParts parts;
    /** The edges that are not yet ruled out from repeating. */
    private final BitSet recurring = new BitSet();

    /** All that the edges within a part have. A loop may exchange equal stations, so what one of them does counts for each. */
    private record InnerMoves(BitSet signals, BitSet restarted) {}

    private EndlessPaths(Arena arena, FairSignals fairness) {
        this.arena = arena;
        this.fairness = fairness;
        graph = arena.graph;
        parts = arena.parts.get();
    }

    /**
     * @param instant the edges that may repeat for ever in no time, other than steps
     * @param ends markings in which a path may end though time cannot pass
     */
    static BitSet from(
            Arena arena, BitSet among, IntPredicate edges, IntPredicate instant, BitSet ends, FairSignals fairness) {
        EndlessPaths paths = new EndlessPaths(arena, fairness);
        among.stream().forEach(marking -> paths.addEdges(marking, edges));
        BitSet endless = paths.cyclesOf(among, instant);
        paths.findDivergentParts(among);
        endless.or(paths.divergent);
        endless.or(ends);
        endless.and(among);
        return arena.reaching(endless, among, edges);
    }

    static EndlessPaths among(Arena arena, BitSet markings, IntPredicate edges, FairSignals fairness) {
        EndlessPaths paths = new EndlessPaths(arena, fairness);
        markings.stream().forEach(marking -> paths.addEdges(marking, edges));
        paths.findDivergentParts(markings);
        Stream.of(paths.divergent, paths.repeating, paths.recurring)
                .map(SearchMeter::bytesOf)
                .forEach(arena.meter::charge);
        return paths;
    }

    /** Returns the markings on loops of some edges that have a step with a signal, whether or not time passes on them. */
    static BitSet loopsWith(int signal, Arena arena, IntPredicate edges) {
        EndlessPaths paths = new EndlessPaths(arena, new FairSignals(List.of(), List.of(), List.of()));
        arena.reached.stream().forEach(marking -> paths.addEdges(marking, edges));
        BitSet onLoops = new BitSet();
        for (int[] part : paths.partsOf(arena.reached.stream().toArray())) {
            if (paths.innerMovesOf(part).signals.get(signal)) {
                IntStream.of(part).forEach(onLoops::set);
            }
        }
        return onLoops;
    }

    private void addEdges(int marking, IntPredicate edges) {
        arena.meter.tick(1);
        for (int edge = graph.firstEdge(marking); edge < graph.firstEdge(marking + 1); edge++) {
            CoverMove move = graph.move(edge);
            if (arena.isTaken(edge)
                    && edges.test(edge)
                    && fairness.rare().stream().noneMatch(move::has)) {
                recurring.set(edge);
            }
        }
    }

    private BitSet cyclesOf(BitSet among, IntPredicate edges) {
        BitSet onCycles = new BitSet();
        BitSet sources = arena.where(marking -> among.get(marking) && arena.anyEdge(marking, edges));
        IntPredicate loops = edge -> recurring.get(edge) && edges.test(edge);
        for (int[] part : parts.split(sources.stream().toArray(), loops)) {
            IntStream.of(part)
                    .filter(marking -> arena.anyEdge(marking, edge -> loops.test(edge) && parts.isInner(marking, edge)))
                    .forEach(onCycles::set);
        }
        return onCycles;
    }

    private void findDivergentParts(BitSet among) {
        Deque<int[]> pending = new ArrayDeque<>(partsOf(among.stream().toArray()));
        while (!pending.isEmpty()) {
            int[] part = pending.pop();
            arena.search.spend(4L * part.length);
            InnerMoves inner = innerMovesOf(part);
            List<Integer> missed = fairness.fair().stream()
                    .filter(signal -> !inner.signals.get(signal))
                    .toList();
            List<Inevitable> overdue = fairness.lemmas().stream()
                    .filter(lemma -> !inner.signals.get(lemma.signal())
                            && IntStream.of(part).noneMatch(marking -> graph.holds(lemma.state(), marking)))
                    .toList();
            int[] rest = IntStream.of(part)
                    .filter(marking -> !hasIdleClock(marking, arena.boundedIn, inner.restarted)
                            && overdue.stream().noneMatch(lemma -> graph.holds(lemma.region(), marking))
                            && !surelyCanFire(marking, missed, inner.restarted))
                    .toArray();
            boolean lostEdges = false;
            for (int marking : rest) {
                lostEdges |= dropRivalsOf(missed, marking);
            }
            if (rest.length < part.length || lostEdges) {
                pending.addAll(partsOf(rest));
            } else if (letsTimeDiverge(part, inner.restarted)) {
                IntStream.of(part).forEach(divergent::set);
                forEachInnerEdge(part, repeating::set);
            }
        }
    }

    /** Whether time passes in some marking of a part that no clock stops for good. */
    private boolean letsTimeDiverge(int[] part, BitSet restarted) {
        return IntStream.of(part)
                .anyMatch(marking ->
                        !graph.deadlines(marking).urgent && !hasIdleClock(marking, arena.stoppedBy, restarted));
    }

    private InnerMoves innerMovesOf(int[] part) {
        InnerMoves inner = new InnerMoves(new BitSet(), new BitSet());
        forEachInnerEdge(part, edge -> {
            inner.signals.or(graph.move(edge).signals());
            inner.restarted.or(graph.move(edge).restarts());
        });
        addImages(inner.signals, CoverRenaming::signals);
        addImages(inner.restarted, CoverRenaming::places);
        return inner;
    }

    private void addImages(BitSet some, Function<CoverRenaming, int[]> images) {
        for (int before = -1; !graph.symmetry.isTrivial() && before != some.cardinality(); ) {
            before = some.cardinality();
            for (CoverRenaming swap : graph.symmetry.swaps) {
                int[] own = images.apply(swap);
                some.get(0, own.length).stream().forEach(index -> some.set(own[index]));
            }
        }
    }

    private void forEachInnerEdge(int[] part, IntConsumer action) {
        for (int marking : part) {
            arena.meter.tick(1);
            for (int edge = graph.firstEdge(marking); edge < graph.firstEdge(marking + 1); edge++) {
                if (recurring.get(edge) && parts.isInner(marking, edge)) {
                    action.accept(edge);
                }
            }
        }
    }

    /** Whether a marking is in the set of some place whose clock does not restart. */
    private boolean hasIdleClock(int marking, Map<Integer, BitSet> byPlace, BitSet restarted) {
        arena.meter.tick(1);
        for (int place : graph.deadlines(marking).places) {
            BitSet own = byPlace.get(place);
            if (own != null && own.get(marking) && !restarted.get(place)) {
                return true;
            }
        }
        return false;
    }

    /** Whether, for one of some signals, some sure option of a marking has a step with it in each of its groups. A late one counts if nothing restarts its wait. */
    private boolean surelyCanFire(int marking, List<Integer> signals, BitSet restarted) {
        return signals.stream()
                .anyMatch(signal -> arena.anyEdge(
                        marking,
                        edge -> (graph.isSure(edge)
                                        || (graph.isLate(edge)
                                                && !restarted.get(
                                                        graph.move(edge).waitsOn())))
                                && graph.move(edge).has(signal)
                                && !arena.anyEdge(
                                        marking,
                                        other -> arena.isTaken(other)
                                                && graph.move(other).option()
                                                        == graph.move(edge).option()
                                                && !groupHas(signal, marking, other))));
    }

    private boolean groupHas(int signal, int marking, int edge) {
        return arena.anyEdge(
                marking,
                other -> arena.isTaken(other)
                        && graph.move(other).group() == graph.move(edge).group()
                        && graph.move(other).has(signal));
    }

    /** Drops each edge of a marking in place of which a step with one of some signals can always be taken. Returns whether there was any. */
    private boolean dropRivalsOf(List<Integer> signals, int marking) {
        boolean dropped = false;
        for (int edge = graph.firstEdge(marking); edge < graph.firstEdge(marking + 1); edge++) {
            for (int signal : signals) {
                if (recurring.get(edge) && groupHas(signal, marking, edge)) {
                    recurring.clear(edge);
                    dropped = true;
                }
            }
        }
        return dropped;
    }

    private List<int[]> partsOf(int[] markings) {
        return parts.split(markings, recurring::get);
    }
}
