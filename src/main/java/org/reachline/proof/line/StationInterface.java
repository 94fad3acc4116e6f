package org.reachline.proof.line;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import org.reachline.proof.cover.Automaton;

/**
 * An automaton that has every run of a station in some modes, as far as a boundary shows it.
 *
 * @param partOfMode for each of those modes, its index in {@link Automaton#modes}
 */
public record StationInterface(Boundary boundary, Automaton automaton, Map<Integer, Integer> partOfMode) {
    Automaton.Part in(int mode) {
        return automaton.modes().get(requireNonNull(partOfMode.get(mode)));
    }

    public StationInterface withoutTimes() {
        return new StationInterface(boundary, automaton.withoutTimes(), partOfMode);
    }

    /** Whether some event that it takes makes it send one. */
    public boolean relaysEvents() {
        int firstOutput = boundary.inputs().size() + boundary.tracked().size();
        return automaton.modes().stream()
                .flatMap(part -> part.arcs().stream())
                .map(arc -> arc.label().signals())
                .anyMatch(signals -> signals.length() > firstOutput
                        && signals.nextSetBit(0) < boundary.inputs().size());
    }
}
