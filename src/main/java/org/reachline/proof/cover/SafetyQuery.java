package org.reachline.proof.cover;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Asks which of some checks on single states and steps a run of the cover breaks, and which assumptions.
 *
 * @param ports those whose assumptions are in question
 * @param wantsAllBreaches whether to go on after the first breach of one of them
 */
public record SafetyQuery(List<Check> checks, BitSet ports, boolean wantsAllBreaches, int mostZones)
        implements CoverQuery<SafetyQuery.Doubts>, BreakableQuery {
    /** In one mode, a fact holds in each state, and each step that has the signal {@code sent} has the signal {@code taken}. */
    public record Check(int mode, int fact, int sent, int taken) {
        public Check in(int otherMode) {
            return new Check(otherMode, fact, sent, taken);
        }

        private static Check renamed(CoverRenaming renaming, Check check) {
            return new Check(
                    renaming.modes()[check.mode],
                    renaming.fact(check.fact),
                    renaming.signal(check.sent),
                    renaming.signal(check.taken));
        }
    }

    /** The indexes of the checks that are not proved, and breaches of the ports in question. The others are proved. */
    public record Doubts(BitSet checks, List<WrongArrival> breaches) {}

    @Override
    public Class<Doubts> answerType() {
        return Doubts.class;
    }

    @Override
    public Doubts answer(CoverSearch search) {
        CoverGraph graph = search.newSortedGraph(
                0,
                new CoverStructure.Fixed(
                        List.of(), List.of(), ports.stream().boxed().toList()));
        Checker checker = new Checker(this, graph);
        search.run(graph, checker);
        if (checker.hasSeenEnough()) {
            checker.broken.set(0, checks.size());
        }
        return new Doubts(checker.broken, List.copyOf(checker.breaches));
    }

    RunObserver newObserver(CoverGraph graph) {
        return new Checker(this, graph);
    }

    private static final class Checker implements RunObserver {
        final BitSet broken = new BitSet();
        final Set<WrongArrival> breaches = new LinkedHashSet<>();

        private final SafetyQuery query;
        private final CoverGraph graph;

        /** A marking stands for its renamings too, so it must keep all renamings of each check. */
        private final Renamed[][] checksByMode;

        private record Renamed(int index, Check check) {}

        Checker(SafetyQuery query, CoverGraph graph) {
            this.query = query;
            this.graph = graph;
            List<Renamed> all = new ArrayList<>();
            for (int index = 0; index < query.checks.size(); index++) {
                for (Check check : new Orbit<>(graph.symmetry, query.checks.get(index), Check::renamed).members) {
                    graph.meter.charge(2 * SearchMeter.OBJECT_BYTES);
                    all.add(new Renamed(index, check));
                }
            }
            ListMultimap<Integer, Renamed> byMode = Multimaps.index(all, own -> own.check.mode);
            checksByMode = IntStream.range(0, graph.net.modes().size())
                    .mapToObj(mode -> byMode.get(mode).toArray(Renamed[]::new))
                    .toArray(Renamed[][]::new);
        }

        @Override
        public int mostZones(int tag) {
            return query.mostZones;
        }

        @Override
        public void moved(int tag, int source, CoverMove move, int target, int after, int[] moments, int rows) {
            if (!move.signals().isEmpty()) {
                for (Renamed own : checksByMode[graph.mode(source)]) {
                    if (move.has(own.check.sent) && !move.has(own.check.taken)) {
                        broken.set(own.index);
                    }
                }
            }
        }

        @Override
        public void reached(int tag, int marking, int[] moments, int rows) {
            for (Renamed own : checksByMode[graph.mode(marking)]) {
                if (own.check.fact != NONE && !graph.holds(own.check.fact, marking)) {
                    broken.set(own.index);
                }
            }
        }

        @Override
        public void breached(int source, int edge) {
            graph.breachesOf(source, edge).stream()
                    .filter(breach -> query.ports.get(breach.port()))
                    .forEach(breach -> {
                        if (breaches.add(breach)) {
                            graph.meter.charge(2 * SearchMeter.ENTRY_BYTES + SearchMeter.bytesOf(breach.values()));
                        }
                    });
        }

        @Override
        public boolean hasSeenEnough() {
            return query.ports.isEmpty()
                    ? broken.cardinality() == query.checks.size()
                    : !query.wantsAllBreaches && !breaches.isEmpty();
        }
    }
}
