package org.reachline.proof.cover;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Asks in which modes some formulas about paths hold. They share one search. */
public record PathQuery(List<Asked> formulas, int mostZones) implements CoverQuery<PathQuery.Proofs> {
    /** Each renaming of a formula is judged, so symmetry does not pay if one has more. */
    private static final int MOST_RENAMINGS = 200;

    /** A formula, and whether its paths may take switches. */
    public record Asked(PathFormula formula, boolean switching) {}

    /**
     * Has three sets of modes for each formula.
     *
     * @param everywhere those in all of whose reachable states it holds
     * @param atEntry the entries in whose declared state it does
     * @param suspect those with a marking in all of whose real states it is false, if it has any
     */
    public record Proofs(List<BitSet> everywhere, List<BitSet> atEntry, List<BitSet> suspect) {}

    @Override
    public Class<Proofs> answerType() {
        return Proofs.class;
    }

    @Override
    public Proofs answer(CoverSearch search) {
        CoverGraph graph = search.newGraph(0, swapsFor(search));
        search.run(graph, _ -> mostZones);
        Arena arena = new Arena(graph, search);
        PathJudge withSwitches = new PathJudge(arena, true);
        PathJudge bySteps = new PathJudge(arena, false);
        List<BitSet> everywhere = new ArrayList<>();
        List<BitSet> atEntry = new ArrayList<>();
        List<BitSet> suspect = new ArrayList<>();
        int modeCount = graph.net.modes().size();
        for (Asked asked : formulas) {
            PathJudge judge = asked.switching() ? withSwitches : bySteps;
            BitSet modes = modesOutside(judge::surely, asked.formula(), arena);
            suspect.add(modes.isEmpty() ? new BitSet() : modesOutside(judge::maybe, asked.formula(), arena));
            modes.flip(0, modeCount);
            everywhere.add(modes);
            BitSet entries = new BitSet();
            graph.net.entries().stream()
                    .filter(mode -> judge.surely(asked.formula()).get(graph.declared(mode)))
                    .forEach(entries::set);
            atEntry.add(entries);
        }
        return new Proofs(everywhere, atEntry, suspect);
    }

    private List<CoverRenaming> swapsFor(CoverSearch search) {
        List<PathFormula> all = formulas.stream().map(Asked::formula).toList();
        List<CoverRenaming> swaps = all.stream().allMatch(CoverRenaming::suits)
                ? search.findSwaps(CoverStructure.Fixed.NOTHING)
                : List.of();
        return all.stream()
                        .allMatch(formula -> Orbit.membersOf(swaps, formula, CoverRenaming::of, MOST_RENAMINGS)
                                .isPresent())
                ? swaps
                : List.of();
    }

    /** Returns the modes that have a marking outside a formula's set, or whose renaming has one outside that of the renamed formula. */
    private static BitSet modesOutside(Function<PathFormula, BitSet> sets, PathFormula formula, Arena arena) {
        record Where(int mode, PathFormula formula) {}
        CoverGraph graph = arena.graph;
        Function<PathFormula, BitSet> lacking = renamed -> {
            BitSet modes = new BitSet();
            arena.allBut(sets.apply(renamed)).stream().forEach(marking -> modes.set(graph.mode(marking)));
            return modes;
        };
        Map<PathFormula, BitSet> known = new HashMap<>();
        BitSet outside = new BitSet();
        for (int mode = 0; mode < graph.net.modes().size(); mode++) {
            Orbit<Where> orbit = new Orbit<>(
                    graph.symmetry,
                    new Where(mode, formula),
                    (renaming, where) -> new Where(renaming.modes()[where.mode], renaming.of(where.formula)));
            outside.set(
                    mode,
                    orbit.members.stream()
                            .anyMatch(where -> known.computeIfAbsent(where.formula, lacking)
                                    .get(where.mode)));
        }
        return outside;
    }
}
