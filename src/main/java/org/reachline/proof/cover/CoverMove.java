package org.reachline.proof.cover;

import static org.reachline.proof.cover.SearchMeter.OBJECT_BYTES;
import static org.reachline.proof.cover.SearchMeter.bytesOf;
import static org.reachline.proof.cover.SearchMeter.bytesOfInts;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.reachline.proof.cover.CoverTransition.Start;

/**
 * A step or a switch of one mode, which many markings share.
 *
 * @param id its index among all moves of the search
 * @param transitions those of the mode that it fires
 * @param windows a place, its clock's lowest and its highest value, for each bound under which it is a move
 * @param restarts the places whose clocks it sets to 0
 * @param keptBits the bits of a packed marking that it keeps
 * @param addend what it then adds to the packed marking
 * @param gains a place and a number of tokens, for each place that it leaves fuller
 * @param signals the {@link CoverMode#signals} that it has
 * @param assumedPorts the ports with an assumption whose events it sends
 * @param matches whether the edges of the interfaces take just the events that it sends. No real step is like one that does not.
 * @param natural whether it starts with one real transition that falls due
 * @param ownStart how it starts if outer transitions are left aside
 * @param option is equal for all moves that start with one real transition that has no window, or is an operator's and only opens late, and {@link CoverTransition#NO_OPTION}
 *     for a move that starts otherwise
 * @param waitsOn the place that must have been left alone for some time before its option can be taken, or {@link CoverQuery#NONE}
 * @param group is equal for moves among which a path may choose: where one of them is real, so are all
 * @param starter the one exact transition that it starts with, if that falls due and has windows, or {@link CoverQuery#NONE}
 * @param timer is equal for moves whose starters have the same windows, so that a path may fire any of them in place of another. It is
 *     {@link CoverQuery#NONE} if there is no starter.
 * @param change is null for a step
 */
record CoverMove(
        int id,
        List<Integer> transitions,
        int[] windows,
        BitSet restarts,
        long[] keptBits,
        long[] addend,
        int[] gains,
        BitSet signals,
        int[] assumedPorts,
        boolean matches,
        boolean natural,
        Start ownStart,
        int option,
        int waitsOn,
        int group,
        int starter,
        int timer,
        @Nullable CoverSwitch change) {
    /** Its transitions are boxed, and listed once more by its group. */
    long heapBytes() {
        return 4 * OBJECT_BYTES
                + bytesOfInts(6L * transitions.size())
                + bytesOfInts(windows.length)
                + bytesOf(restarts)
                + 2 * bytesOfInts(2L * addend.length)
                + bytesOfInts(gains.length)
                + bytesOf(signals)
                + bytesOfInts(assumedPorts.length);
    }

    boolean isExit() {
        return change != null && change.target() == CoverSwitch.EXIT;
    }

    boolean isUrgentSwitch() {
        return change != null && change.urgent();
    }

    /** Whether it is an urgent switch that may be taken again and again in one instant. */
    boolean mayLoop() {
        return change != null && change.mayLoop();
    }

    boolean has(int signal) {
        return signal >= 0 && signals.get(signal);
    }
}
