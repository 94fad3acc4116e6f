package org.reachline.proof.cover;

import java.util.BitSet;
import java.util.List;
import org.reachline.proof.cover.CoverTransition.Start;

/**
 * All that a station can show to the rest of the line, as an automaton with one clock, which runs from its last visible step. A step is
 * visible if it changes a fact or has a signal, unless it is an input that moves no token, or a quiet one that changes no fact. Each run of the station is one of the automaton.
 *
 * @param phases for each, the facts that hold in it. Several may have the same, since a phase also tells the last visible step's label.
 * @param restarting the phases in which a switch that keeps the station, but not all its clocks, restarts the automaton's
 * @param modes one for each mode of the station's cover
 */
public record Automaton(List<BitSet> phases, BitSet restarting, List<Part> modes) {
    /** Stands for a time that has no bound. */
    public static final int UNBOUNDED = OpenZones.INFINITE;

    /** The cap of a phase that the station is never in. */
    public static final int ABSENT = -1;

    /**
     * What the station does in one mode.
     *
     * @param declared the phase of the mode's declared marking
     * @param caps by phase, the clock's greatest value
     */
    public record Part(int declared, List<Integer> caps, List<Arc> arcs) {}

    /** Some visible steps, which come while the clock is from {@code earliest} to {@code latest}. An idle arc stands for inputs that are not visible, and leaves the clock alone. */
    public record Arc(int source, int target, Label label, int earliest, int latest, boolean isIdle) {}

    /** How a step starts within the station, and all signals that it has. */
    public record Label(Start start, BitSet signals) {}

    /** Returns one with all its runs, whose steps may come at any time, and whose caps tell only whether a phase lasts no time, some, or any. */
    public Automaton withoutTimes() {
        return PhaseMerger.merge(new Automaton(
                phases, restarting, modes.stream().map(Automaton::withoutTimes).toList()));
    }

    private static Part withoutTimes(Part part) {
        return new Part(
                part.declared,
                part.caps.stream()
                        .map(cap -> cap > 0 && cap != UNBOUNDED ? CoverNet.LONGEST_TIME - 1 : cap)
                        .toList(),
                part.arcs.stream()
                        .map(arc -> new Arc(arc.source, arc.target, arc.label, 0, UNBOUNDED, arc.isIdle))
                        .toList());
    }

    public boolean hasIdleArcs() {
        return modes.stream().flatMap(part -> part.arcs.stream()).anyMatch(Arc::isIdle);
    }
}
