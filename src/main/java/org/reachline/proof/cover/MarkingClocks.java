package org.reachline.proof.cover;

import static org.reachline.proof.cover.OpenZones.INFINITE;
import static org.reachline.proof.cover.SearchMeter.OBJECT_BYTES;
import static org.reachline.proof.cover.SearchMeter.bytesOfInts;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.model.Transition.Take;
import org.reachline.platform.concurrent.Interruption;

/**
 * The clocks of some markings, and what stops time in them. The clock of {@code places[i]} is the row i + 1 of their zones. A zone may
 * have one more row, the observer's, which stops nothing. One thread uses it at a time.
 */
final class MarkingClocks {
    /** The ways past the boxes multiply with each of them. */
    private static final int BOXES_PER_POLL = 4;

    final int[] places;
    final boolean urgent;

    /** By row, the greatest value of a real state, and the value from which all are alike. */
    final int[] caps;

    final int[] stops;
    /** The capped rows for which no window opens late. A lower value can do all that a higher one can. */
    private final int[] eagerRows;

    /** Some transition is due in each box, which is a row with its lowest and its highest value for each of some clocks. */
    private final List<int[]> boxes = new ArrayList<>();

    /** By row, the first value at which a box of that row alone begins, or its cap. Most zones start below these. */
    private final int[] usualLimits;

    private boolean hasWideBox;

    MarkingClocks(int[] places, boolean urgent, int[] caps, int[] stops, int[] eagerRows) {
        this.places = places;
        this.urgent = urgent;
        this.caps = caps;
        this.stops = stops;
        this.eagerRows = eagerRows;
        usualLimits = caps.clone();
    }

    /** Adds a transition that has its tokens and surely its guard. One that lingers is due only at the end of a window. */
    void add(Take[] windows, boolean lingers) {
        int[] box = new int[3 * windows.length];
        for (int index = 0; index < windows.length; index++) {
            box[3 * index] = 1 + Arrays.binarySearch(places, windows[index].place());
            box[3 * index + 1] = (int) windows[index].earliest();
            box[3 * index + 2] = (int) Math.min(windows[index].latest(), INFINITE);
        }
        if (!lingers) {
            add(box);
            return;
        }
        for (int at = 0; at < box.length; at += 3) {
            if (box[at + 2] != INFINITE) {
                int[] end = box.clone();
                end[at + 1] = end[at + 2];
                add(end);
            }
        }
    }

    private void add(int[] box) {
        boxes.add(box);
        hasWideBox |= box.length > 3;
        if (box.length == 3) {
            usualLimits[box[0]] = Math.min(usualLimits[box[0]], box[1]);
        }
    }

    long heapBytes() {
        long bytes = 3 * OBJECT_BYTES + 4 * bytesOfInts(caps.length) + bytesOfInts(eagerRows.length);
        for (int[] box : boxes) {
            bytes += bytesOfInts(box.length);
        }
        return bytes;
    }

    /** Gives zones that hold all moments of the real states in one. It and they may be changed. */
    void wait(int[] states, int rows, Consumer<int[]> moments) {
        boolean usual = !hasWideBox;
        for (int row = 1; row <= places.length; row++) {
            if (!OpenZones.constrain(states, rows, row, 0, caps[row])) {
                return;
            }
            usual &= OpenZones.highest(states, rows, row) <= usualLimits[row];
        }
        if (!urgent && usual) {
            OpenZones.delay(states, rows, usualLimits);
        } else if (!urgent) {
            waitBefore(0, Arrays.copyOf(states, rows * rows), rows, caps.clone(), moments);
        }
        give(states, rows, moments);
    }

    /**
     * Gives the moments that are reached without passing through any box from some index on. A wait stays out of a box if it ends before
     * some clock has entered its window, if some clock is past its window, or if one leaves its window before another enters.
     */
    private void waitBefore(int next, int[] states, int rows, int[] limits, Consumer<int[]> moments) {
        if (next == boxes.size()) {
            OpenZones.delay(states, rows, limits);
            give(states, rows, moments);
            return;
        }
        if (next % BOXES_PER_POLL == BOXES_PER_POLL - 1) {
            Interruption.poll();
        }
        int[] box = boxes.get(next);
        for (int at = 0; at < box.length; at += 3) {
            int row = box[at];
            int[] early = states.clone();
            if (box[at + 1] > 0 && OpenZones.constrain(early, rows, row, 0, box[at + 1] - 1)) {
                int[] tighter = limits.clone();
                tighter[row] = Math.min(tighter[row], box[at + 1]);
                waitBefore(next + 1, early, rows, tighter, moments);
            }
            for (int other = 0; other < box.length && box[at + 2] != INFINITE; other += 3) {
                int[] late = states.clone();
                boolean exists = other == at
                        ? OpenZones.constrain(late, rows, 0, row, -box[at + 2] - 1)
                        : OpenZones.constrain(late, rows, box[other], row, box[other + 1] - box[at + 2] - 1);
                if (exists) {
                    waitBefore(next + 1, late, rows, limits, moments);
                }
            }
        }
    }

    private void give(int[] zone, int rows, Consumer<int[]> moments) {
        for (int row : eagerRows) {
            OpenZones.raiseUpperBounds(zone, rows, row, caps[row]);
        }
        moments.accept(zone);
    }

    /** Returns the rows of each transition that is due from some moment on, however long the marking has lasted. */
    Stream<int[]> dueForGood() {
        return boxes.stream()
                .filter(box -> startsIn(box).allMatch(at -> box[at + 2] == INFINITE))
                .map(box -> startsIn(box).map(at -> box[at]).toArray());
    }

    private static IntStream startsIn(int[] box) {
        return IntStream.iterate(0, at -> at < box.length, at -> at + 3);
    }

    boolean isEager(int row) {
        return Ints.contains(eagerRows, row);
    }

    /**
     * Returns the next value from some on at which something changes for a row. A bound that keeps growing is raised to it.
     *
     * @param absolute whether it bounds the clock itself, and not its lead over another
     */
    int limitFrom(int row, int value, boolean absolute) {
        int limit = row <= places.length && value < stops[row] ? stops[row] - 1 : INFINITE;
        if (!absolute) {
            return limit;
        }
        for (int[] box : boxes) {
            for (int at = 0; at < box.length; at += 3) {
                if (box[at] == row && box[at + 1] >= value) {
                    limit = Math.min(limit, box[at + 1]);
                }
            }
        }
        return Math.max(Math.min(limit, caps[row]), value);
    }
}
