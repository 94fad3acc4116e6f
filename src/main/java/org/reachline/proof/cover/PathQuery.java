package org.reachline.proof.cover;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Asks in which modes some formulas about paths hold. They share one search. */
public record PathQuery(List<Asked> formulas, int mostZones) implements CoverQuery<PathQuery.Proofs> {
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
        CoverGraph graph = search.newGraph(0);
        search.run(graph, _ -> mostZones);
        Arena arena = new Arena(graph, search);
        PathJudge withSwitches = new PathJudge(arena, true);
        PathJudge bySteps = new PathJudge(arena, false);
        List<BitSet> everywhere = new ArrayList<>();
        List<BitSet> atEntry = new ArrayList<>();
        List<BitSet> suspect = new ArrayList<>();
        for (Asked asked : formulas) {
            PathJudge judge = asked.switching() ? withSwitches : bySteps;
            BitSet holding = judge.surely(asked.formula());
            BitSet modes = new BitSet();
            modes.set(0, graph.net.modes().size());
            arena.allBut(holding).stream().forEach(marking -> modes.clear(graph.mode(marking)));
            everywhere.add(modes);
            suspect.add(new BitSet());
            if (modes.cardinality() < graph.net.modes().size()) {
                arena.allBut(judge.maybe(asked.formula())).stream()
                        .forEach(marking -> suspect.getLast().set(graph.mode(marking)));
            }
            BitSet entries = new BitSet();
            graph.net.entries().stream()
                    .filter(mode -> holding.get(graph.declared(mode)))
                    .forEach(entries::set);
            atEntry.add(entries);
        }
        return new Proofs(everywhere, atEntry, suspect);
    }
}
