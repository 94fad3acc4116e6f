package org.reachline.proof.cover;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.proof.cover.PathFormula.CanReach;
import org.reachline.proof.cover.PathFormula.Fact;
import org.reachline.proof.cover.PathFormula.FairSignals;

/**
 * Asks under which values of the cover's first facts a goal is sure to come: a step with a signal, or a state with a fact.
 *
 * @param fairness null if some path by steps alone must have it. Otherwise each path must, if it keeps these lines and its time diverges.
 * @param operators for some path, the signals of the {@code anytime} steps that it may take
 * @param switches for each path, the mark of the switches that it may take
 * @param sorted whether one marking may stand for all that differ by an exchange of equal parts. There are then no lemmas, and loops are told apart less well.
 */
public record RegionQuery(
        int facts,
        int signal,
        int state,
        @Nullable FairSignals fairness,
        List<Integer> operators,
        int switches,
        boolean sorted)
        implements CoverQuery<RegionQuery.Regions> {
    /**
     * Has a split for each mode.
     *
     * @param used for some path, the indexes of the cover's sure paths and then of the operators that it needs
     */
    public record Regions(List<Split> modes, BitSet used) {}

    /** The values that one mode's markings have: those under which the goal surely comes, and the others. */
    public record Split(List<BitSet> sure, List<BitSet> unsure) {}

    @Override
    public Class<Regions> answerType() {
        return Regions.class;
    }

    @Override
    public Regions answer(CoverSearch search) {
        checkArgument(
                !sorted || fairness == null || fairness.lemmas().isEmpty(), "no swap is known to keep the lemmas");
        CoverGraph graph = search.newGraph(0, sorted ? swapsFor(search) : List.of());
        search.run(graph, _ -> 1);
        Arena arena = new Arena(graph, search);
        BitSet atGoal = arena.where(marking -> graph.holds(state, marking));
        if (fairness != null) {
            BitSet avoiding = EndlessPaths.from(
                    arena, arena.allBut(atGoal), edge -> mayTake(graph.move(edge)), _ -> false, new BitSet(), fairness);
            return new Regions(splits(arena, arena.allBut(avoiding)), new BitSet());
        }
        // To get away from an open urgent switch, a path might need a fault, which would then be allowed on all others.
        BitSet running = arena.where(marking -> !graph.mayBeFrozen(marking));
        CanReach goal = new CanReach(PathFormula.TRUE, new Fact(state, state), List.of(signal), NONE);
        Game game = new Game(
                arena,
                new Orbit<>(graph.symmetry, goal, CoverRenaming::of),
                operand -> operand.equals(goal.through()) ? running : atGoal,
                false);
        BitSet used = game.solveSparingly(operators);
        return new Regions(splits(arena, game.won.getFirst()), used);
    }

    /** A swap may exchange fair lines among themselves, and rare ones, but nothing else that the query names. */
    private List<CoverRenaming> swapsFor(CoverSearch search) {
        CoverStructure.Fixed fixed = new CoverStructure.Fixed(
                IntStream.concat(IntStream.range(0, facts), IntStream.of(state))
                        .boxed()
                        .toList(),
                Stream.concat(Stream.of(signal), operators.stream()).toList(),
                List.of());
        return search.findSwaps(fixed).stream()
                .filter(swap -> fairness == null
                        || Stream.of(fairness.fair(), fairness.rare())
                                .allMatch(lines ->
                                        lines.stream().map(swap::signal).allMatch(lines::contains)))
                .toList();
    }

    private boolean mayTake(CoverMove move) {
        CoverSwitch change = move.change();
        return change == null ? !move.has(signal) : change.marks().get(switches);
    }

    private List<Split> splits(Arena arena, BitSet sure) {
        int modes = arena.graph.net.modes().size();
        List<Set<BitSet>> values =
                Stream.<Set<BitSet>>generate(HashSet::new).limit(2L * modes).toList();
        arena.reached.stream().forEach(marking -> {
            arena.meter.tick(1 + facts);
            BitSet own = arena.graph.factsOf(marking).get(0, facts);
            if (values.get(2 * arena.graph.mode(marking) + (sure.get(marking) ? 0 : 1))
                    .add(own)) {
                arena.meter.charge(SearchMeter.ENTRY_BYTES + SearchMeter.bytesOf(own));
            }
        });
        for (int mode = 0; mode < modes; mode++) {
            for (int image : new Orbit<>(arena.graph.symmetry, mode, (swap, own) -> swap.modes()[own]).members) {
                values.get(2 * mode).addAll(values.get(2 * image));
                values.get(2 * mode + 1).addAll(values.get(2 * image + 1));
            }
        }
        List<Split> splits = new ArrayList<>();
        for (int mode = 0; mode < modes; mode++) {
            values.get(2 * mode).removeAll(values.get(2 * mode + 1));
            splits.add(new Split(sorted(values.get(2 * mode)), sorted(values.get(2 * mode + 1))));
        }
        return splits;
    }

    private static List<BitSet> sorted(Set<BitSet> values) {
        return values.stream().sorted(Comparator.comparing(BitSet::toString)).toList();
    }
}
