package org.reachline.proof;

import java.util.BitSet;
import java.util.List;
import org.reachline.model.StateFormula.Fires;
import org.reachline.proof.line.LineCondition;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;

/** Something that each reachable state of one mode must keep, or each of its steps. */
record SafetyDuty(int mode, Subject subject) {
    /** Is equal in all modes that ask the same. */
    sealed interface Subject {
        Reads reads();

        /** Returns the stations that its proof begins with. */
        BitSet home(StationLine line, List<Integer> modes);
    }

    record Always(LineCondition condition) implements Subject {
        @Override
        public Reads reads() {
            return new Reads(List.of(condition), List.of());
        }

        @Override
        public BitSet home(StationLine line, List<Integer> modes) {
            return condition.readStations();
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
    }
}
