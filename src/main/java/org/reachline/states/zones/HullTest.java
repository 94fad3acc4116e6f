package org.reachline.states.zones;

import java.util.stream.Stream;

/**
 * Tells whether the hull of two zones has only points that are known. Most hulls have a corner outside, so it tries corners before it cuts.
 * A wrong no costs only time. One thread uses it at a time.
 */
final class HullTest {
    private static final int MOST_CORNERS = 10;
    private static final int MOST_HOLES = 4;

    private final Subtraction known;

    /** The latest points that were found not to be known. The next hull often has one of them too. */
    private final Separation[] holes =
            Stream.generate(Separation::new).limit(MOST_HOLES).toArray(Separation[]::new);

    private Separation candidate = new Separation();

    private int holeCount;
    private long[] corner = {};

    /** The sides on which the second zone is the narrower, each as its row and its column. */
    private int[] sides = {};

    /** The others of {@code known} will hold both zones. */
    HullTest(Subtraction known) {
        this.known = known;
    }

    /** The known zones have changed, and have so many rows. */
    void begin(int rows) {
        holeCount = 0;
        if (corner.length < rows) {
            corner = new long[rows];
            sides = new int[2 * rows * rows];
        }
    }

    /** @param mostCuts for the test whether further known zones fill what the two leave of the hull, or 0 if none is wanted */
    boolean isFilled(Zone hull, long[] one, long[] other, int mostCuts) {
        for (int hole = Math.min(holeCount, MOST_HOLES) - 1; hole >= 0; hole--) {
            if (!holes[hole].isApart(hull.cells)) {
                return false;
            }
        }
        if (anyExtremeIsHole(hull, one, other, mostCuts > 0)) {
            return false;
        }
        int corners = countFilledCorners(hull, one, other, mostCuts > 0);
        return corners == 0 || (corners > 0 && known.covers(hull, mostCuts));
    }

    /** Each row and each column of a matrix is a corner of its zone. One of the hull lies in neither zone if both have added to it. */
    private boolean anyExtremeIsHole(Zone hull, long[] one, long[] other, boolean withOthers) {
        int rows = hull.size;
        for (int line = 0; line < rows; line++) {
            long rowOfOne = 0;
            long rowOfOther = 0;
            long columnOfOne = 0;
            long columnOfOther = 0;
            for (int index = 0; index < rows; index++) {
                long inRow = one[line * rows + index] - other[line * rows + index];
                long inColumn = one[index * rows + line] - other[index * rows + line];
                rowOfOne |= inRow;
                rowOfOther |= -inRow;
                columnOfOne |= inColumn;
                columnOfOther |= -inColumn;
            }
            if (((rowOfOne & rowOfOther) < 0 && (!withOthers || isExtremeHole(hull, line, false)))
                    || ((columnOfOne & columnOfOther) < 0 && (!withOthers || isExtremeHole(hull, line, true)))) {
                return true;
            }
        }
        return false;
    }

    private boolean isExtremeHole(Zone hull, int line, boolean column) {
        for (int row = 0; row < hull.size; row++) {
            corner[row] = column ? hull.at(row, line) : -hull.at(line, row);
        }
        return isHole(hull.size);
    }

    /** Looks for points of the hull beyond a side of each zone. Returns how many it found that further zones have, or -1 for a hole. */
    private int countFilledCorners(Zone hull, long[] one, long[] other, boolean withOthers) {
        int rows = hull.size;
        int sideEnd = 0;
        for (int i = 0; i < rows; i++) {
            for (int j = 0; j < rows; j++) {
                sides[sideEnd] = i;
                sides[sideEnd + 1] = j;
                sideEnd += other[i * rows + j] < one[i * rows + j] ? 2 : 0;
            }
        }
        int corners = 0;
        for (int i = 0; i < rows && corners < MOST_CORNERS; i++) {
            for (int j = 0; j < rows; j++) {
                long beyond = -one[i * rows + j] - 1;
                int column =
                        one[i * rows + j] < other[i * rows + j] ? columnBeyond(hull, other, sideEnd, i, j, beyond) : -1;
                if (column >= 0) {
                    for (int row = 0; withOthers && row < rows; row++) {
                        corner[row] = Math.min(hull.at(row, column), hull.at(row, j) + beyond + hull.at(i, column));
                    }
                    if (!withOthers || isHole(rows)) {
                        return -1;
                    }
                    corners++;
                }
            }
        }
        return corners;
    }

    /** Returns the column of a side of a zone that the hull passes where row j less row i is at most a bound, or -1. */
    private int columnBeyond(Zone hull, long[] zone, int sideEnd, int i, int j, long bound) {
        for (int side = 0; side < sideEnd; side += 2) {
            int row = sides[side];
            int column = sides[side + 1];
            if (hull.at(row, j) + bound + hull.at(i, column) > zone[row * hull.size + column]) {
                return column;
            }
        }
        return -1;
    }

    private boolean isHole(int rows) {
        candidate.aimAtPoint(corner, rows);
        if (known.anyMeets(candidate)) {
            return false;
        }
        Separation oldest = holes[holeCount % MOST_HOLES];
        holes[holeCount++ % MOST_HOLES] = candidate;
        candidate = oldest;
        return true;
    }
}
