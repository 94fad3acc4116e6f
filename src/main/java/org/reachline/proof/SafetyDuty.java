package org.reachline.proof;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/** Something that each reachable state of one mode must keep, or each of its steps. */
record SafetyDuty(int mode, Subject subject) {
    private static final int MOST_LEVELS = 32;

    /** Is equal in all modes that ask the same. */
    sealed interface Subject {
        Reads reads();

        /** Returns the levels of buffers that their interfaces should tell apart for it. */
        default Reads levels(ModeCluster cluster) {
            return Reads.NOTHING;
        }

        /** Returns the stations that its proof begins with. */
        BitSet home(StationLine line, List<Integer> modes);

        /** Returns the stations that it begins with next: all that its question names. */
        default BitSet context(StationLine line, List<Integer> modes) {
            return reads().stations(line, modes);
        }

        /** Whether it is one of the many parts of a sum. Their homes are too many to try all slices of each. */
        default boolean isShare() {
            return false;
        }
    }

    /** @param home some of the stations that it reads */
    record Always(LineCondition condition, BitSet home, BitSet context, boolean isShare) implements Subject {
        @Override
        public BitSet context(StationLine line, List<Integer> modes) {
            return context;
        }

        @Override
        public Reads reads() {
            return new Reads(List.of(condition), List.of());
        }

        @Override
        public BitSet home(StationLine line, List<Integer> modes) {
            return home;
        }
    }

    /** The station's places are bounded. That is shown once a search of a cover that has them comes to its end. */
    record Bounded(int station) implements Subject {
        @Override
        public Reads reads() {
            return Reads.NOTHING;
        }

        @Override
        public BitSet home(StationLine line, List<Integer> modes) {
            return StationGraph.only(station);
        }

        @Override
        public BitSet context(StationLine line, List<Integer> modes) {
            return home(line, modes);
        }
    }

    /** A step with a transition that sends has one that takes. So without any that take, none that sends ever fires. */
    record Taken(Fires sending, Fires taking) implements Subject {
        @Override
        public Reads reads() {
            return new Reads(List.of(), List.of(sending, taking));
        }

        @Override
        public BitSet home(StationLine line, List<Integer> modes) {
            BitSet receivers = new Reads(List.of(), List.of(taking)).stations(line, modes);
            return receivers.isEmpty() ? reads().stations(line, modes) : receivers;
        }

        /** Senders stop at a mark, and the room below it must hold what is then on its way. So each level up to the mark counts. */
        @Override
        public Reads levels(ModeCluster cluster) {
            Set<LineCondition> levels = new LinkedHashSet<>();
            for (int mode : cluster.modes) {
                ModeOfLine own = cluster.line.mode(mode);
                taking.transitions().get(mode).stream()
                        .filter(index -> cluster.graph.counting.get(own.stationOf()[index]))
                        .flatMap(index -> own.net().transitions().get(index).takes().stream())
                        .forEach(take -> IntStream.range(take.weight() + 1, markOf(take, own))
                                .mapToObj(level -> new Transition.Test(take.place(), level, true).formula())
                                .forEach(level -> levels.add(cluster.line.condition(mode, level))));
            }
            return new Reads(List.copyOf(levels), List.of());
        }

        private static int markOf(Transition.Take take, ModeOfLine mode) {
            return mode.net().transitions().stream()
                    .flatMap(Transition::tests)
                    .filter(test -> test.place() == take.place() && test.threshold() <= take.weight() + MOST_LEVELS)
                    .mapToInt(Transition.Test::threshold)
                    .max()
                    .orElse(0);
        }
    }
}
