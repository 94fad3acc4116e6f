package org.reachline.states.encoding.part;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.model.State;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.states.encoding.hint.Hints;
import org.reachline.states.encoding.hint.Ranking;
import org.reachline.states.encoding.kernel.ChunkTable;
import org.reachline.states.encoding.kernel.Slot;

/** What a kernel looks up to expand one configuration. Immutable; callers do not change its arrays. */
final class PartTables {
    private final IndexedNet net;
    private final PartLayout layout;
    private final Ranking ranking;
    private final Starter[] starters;
    private final Bank[] banks;

    /**
     * A spontaneous transition.
     *
     * @param slot that of its own part
     * @param results its part's state after it fires alone; empty unless it always does, and always fits
     */
    record Starter(int transition, int hint, Slot slot, char[] results, Situations situations) {
        boolean lone() {
            return results.length > 0;
        }
    }

    /**
     * The spontaneous transitions of 64 neighbouring ranks.
     *
     * @param possible those that no test rules out for good
     * @param moving those whose steps may change the state
     * @param lone those with {@link Starter#results}
     * @param contested those that may start several steps at once
     * @param choices what they need beside {@code enabling}
     * @param skipped for each hint, those that it skips
     */
    record Bank(
            int firstRank,
            long possible,
            long moving,
            long lone,
            long contested,
            ChunkTable[] enabling,
            List<SpanningChoice> choices,
            long[] skipped) {}

    PartTables(IndexedNet net, PartLayout layout, Ranking ranking, int hintBits) {
        this.net = net;
        this.layout = layout;
        this.ranking = ranking;
        Hints hints = new Hints(ranking, hintBits, false);
        starters = new Starter[ranking.size()];
        Arrays.setAll(starters, rank -> starter(ranking.starter(rank), hints.of(rank)));
        banks = new Bank[ranking.maskWords()];
        Arrays.setAll(banks, word -> bank(word * Long.SIZE, hints.skipped(word)));
    }

    PartLayout layout() {
        return layout;
    }

    Ranking ranking() {
        return ranking;
    }

    /** Returns them by rank. */
    Starter[] starters() {
        return starters;
    }

    Bank[] banks() {
        return banks;
    }

    /** Whether every transition's situations can be told apart. */
    boolean usable() {
        return Arrays.stream(starters).allMatch(starter -> starter.situations().count() < Long.MAX_VALUE);
    }

    private Starter starter(int transition, int hint) {
        int owner = layout.ownerOf(transition);
        Part part = layout.parts().get(owner);
        boolean lone = net.cascade(transition).cardinality() == 1 && !part.capped();
        char[] results = lone ? part.effects().getOrDefault(List.of(transition), new char[0]) : new char[0];
        return new Starter(transition, hint, layout.slot(owner), results, new Situations(net, layout, transition));
    }

    private Bank bank(int firstRank, long[] skipped) {
        long[][] refused = new long[layout.parts().size()][];
        Arrays.setAll(refused, part -> new long[layout.parts().get(part).size()]);
        List<SpanningChoice> choices = new ArrayList<>();
        long possible = 0;
        long moving = 0;
        long lone = 0;
        long contested = 0;
        for (int rank = firstRank; rank < Math.min(firstRank + Long.SIZE, starters.length); rank++) {
            long bit = 1L << rank;
            Starter starter = starters[rank];
            possible |= net.mayPassTests(starter.transition()) ? bit : 0;
            boolean selfLoop =
                    starter.lone() && ranking.footprint(rank).changes().isEmpty();
            moving |= selfLoop ? 0 : bit;
            lone |= starter.lone() ? bit : 0;
            contested |= starter.situations().contested() ? bit : 0;
            Permit.spanningChoices(net.transition(starter.transition()), layout)
                    .forEach(choice -> choices.add(new SpanningChoice(bit, choice, layout)));
            Permit.of(net.transition(starter.transition()), layout).forEach((part, permit) -> {
                List<State> states = layout.parts().get(part).states();
                for (int state = 0; state < states.size(); state++) {
                    refused[part][state] |= permit.isGranted(states.get(state)) ? 0 : bit;
                }
            });
        }
        return new Bank(firstRank, possible, moving, lone, contested, complement(refused), choices, skipped);
    }

    /** Returns tables that allow all but the given masks. */
    private ChunkTable[] complement(long[][] masksByPart) {
        List<ChunkTable.Term> terms = new ArrayList<>();
        for (int part = 0; part < masksByPart.length; part++) {
            long[] masks = masksByPart[part];
            terms.add(layout.term(part, -1, state -> ~masks[state]));
        }
        return ChunkTable.ofMasks(terms);
    }
}
