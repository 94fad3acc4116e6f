package org.reachline.proof.cover;

import java.util.Arrays;
import java.util.function.Consumer;

/** Takes zones of moments along a cover's edges, and lets time pass in their targets. One thread uses it at a time. */
final class ZoneStepper implements Consumer<int[]> {
    private static final int MOST_ROWS = 128;

    /** After {@link #follow}, the moments at which the edge was taken, and for each row of its target the row that it comes from. */
    int[] moments = {};

    final int[] sourceRows = new int[MOST_ROWS];

    private final CoverGraph graph;
    private final RunObserver observer;
    private final Sink sink;

    /** By place, its row in the source's zones, or 0. */
    private final int[] rowOf;

    private int[] sourcePlaces = {};
    private int[] image = {};

    private int source;
    private int sourceTag;
    private int rows;

    private int target;
    private int targetTag;
    private int targetRows;

    /** Takes the moments that are reached. It may change the zone, which is reused. */
    interface Sink {
        void reach(int tag, int marking, int[] zone, int rows);
    }

    ZoneStepper(CoverGraph graph, RunObserver observer, Sink sink) {
        this.graph = graph;
        this.observer = observer;
        this.sink = sink;
        rowOf = new int[graph.net.placeCount()];
    }

    /** Gives the moments of the declared state of a mode. */
    void enter(int mode) {
        int marking = graph.declared(mode);
        int tag = graph.isImpossible(marking) ? RunObserver.REJECTED : observer.tagAt(marking);
        if (tag != RunObserver.REJECTED) {
            aimAt(marking, tag);
            Arrays.fill(image, 0);
            graph.deadlines(target).wait(image, targetRows, this);
        }
    }

    private int rowsOf(int marking, int tag) {
        return graph.deadlines(marking).places.length + (observer.hasClock(tag) ? 2 : 1);
    }

    private void aimAt(int marking, int tag) {
        target = marking;
        targetTag = tag;
        targetRows = rowsOf(marking, tag);
        if (targetRows > MOST_ROWS) {
            throw CoverSearch.tooLarge();
        }
        if (image.length < targetRows * targetRows) {
            image = new int[targetRows * targetRows];
        }
    }

    /** Sets the source of the edges that follow, and returns the rows of its zones. */
    int startFrom(int marking, int tag) {
        for (int place : sourcePlaces) {
            rowOf[place] = 0;
        }
        source = marking;
        sourceTag = tag;
        sourcePlaces = graph.deadlines(marking).places;
        for (int index = 0; index < sourcePlaces.length; index++) {
            rowOf[sourcePlaces[index]] = index + 1;
        }
        rows = rowsOf(marking, tag);
        moments = moments.length < rows * rows ? new int[rows * rows] : moments;
        return rows;
    }

    /** Takes an edge, which has a move, from the zone that begins at some index of an array. */
    void follow(int edge, CoverMove move, int[] zones, int at) {
        if (move.isExit() || !restrict(zones, at, move.windows())) {
            return;
        }
        if (graph.isBreach(edge)) {
            observer.breached(source, edge);
            return;
        }
        int next = graph.follow(source, edge);
        int after = graph.isImpossible(next) ? RunObserver.REJECTED : observer.tagAfter(sourceTag, source, move, next);
        if (after == RunObserver.REJECTED || !observer.allows(next, after, moments, rows)) {
            return;
        }
        observer.moved(sourceTag, source, move, next, after, moments, rows);
        aimAt(next, after & ~RunObserver.RESTART);
        MarkingClocks deadlines = graph.deadlines(next);
        int[] places = deadlines.places;
        int[] oldPlaces = graph.symmetry.oldPlacesOf(graph.renaming(edge));
        for (int index = 0; index < places.length; index++) {
            int place = oldPlaces[places[index]];
            sourceRows[index + 1] = move.restarts().get(place) ? 0 : rowOf[place];
        }
        if (targetRows > places.length + 1) {
            sourceRows[targetRows - 1] = after == targetTag && rows > sourcePlaces.length + 1 ? rows - 1 : 0;
        }
        OpenZones.project(moments, rows, sourceRows, image, targetRows);
        deadlines.wait(image, targetRows, this);
    }

    /** Sets the moments to the part of a zone that lies in some windows, and returns whether there is any. */
    private boolean restrict(int[] zones, int at, int[] windows) {
        for (int index = 0; index < windows.length; index += 3) {
            if (zones[at + rowOf[windows[index]] * rows] < windows[index + 1]) {
                return false;
            }
        }
        System.arraycopy(zones, at, moments, 0, rows * rows);
        for (int index = 0; index < windows.length; index += 3) {
            int row = rowOf[windows[index]];
            if (!OpenZones.constrain(moments, rows, 0, row, -windows[index + 1])
                    || !OpenZones.constrain(moments, rows, row, 0, windows[index + 2])) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void accept(int[] zone) {
        sink.reach(targetTag, target, zone, targetRows);
    }
}
