package org.reachline.proof.cover;

/**
 * Works on zones whose clocks never stop, so that a bound may be infinite. A zone of n rows is a square of ints, row by row: the entry
 * (i, j) is the greatest value of x_i - x_j, and x_0 is 0. Each zone is closed: no bound can be tightened by a path of others.
 */
final class OpenZones {
    static final int INFINITE = 1 << 30;

    private OpenZones() {}

    static int lowest(int[] zone, int row) {
        return -zone[row];
    }

    static int highest(int[] zone, int rows, int row) {
        return zone[row * rows];
    }

    private static int sum(int one, int other) {
        return one == INFINITE || other == INFINITE ? INFINITE : Math.min(one + other, INFINITE);
    }

    /** Adds x_i - x_j <= bound. Returns false, and leaves the zone as it is, if no point would be left. */
    static boolean constrain(int[] zone, int rows, int i, int j, int bound) {
        if (zone[i * rows + j] <= bound) {
            return true;
        }
        if (sum(zone[j * rows + i], bound) < 0) {
            return false;
        }
        int last = j * rows;
        for (int from = 0; from < rows * rows; from += rows) {
            int via = sum(zone[from + i], bound);
            if (via < zone[from + j]) {
                for (int to = 0; to < rows; to++) {
                    zone[from + to] = Math.min(zone[from + to], sum(via, zone[last + to]));
                }
            }
        }
        return true;
    }

    /** Lets any time pass, as long as no clock goes beyond its limit. Some point of the zone is within the limits. */
    static void delay(int[] zone, int rows, int[] limits) {
        for (int row = 1; row < rows; row++) {
            int highest = INFINITE;
            for (int other = 1; other < rows; other++) {
                highest = Math.min(highest, sum(zone[row * rows + other], limits[other]));
            }
            zone[row * rows] = highest;
        }
    }

    /** Makes row i of the target the row {@code sources[i]} of the zone. A 0 there restarts the clock. */
    static void project(int[] zone, int rows, int[] sources, int[] target, int targetRows) {
        int at = 0;
        for (int i = 0; i < targetRows; i++) {
            int from = sources[i] * rows;
            for (int j = 0; j < targetRows; j++) {
                target[at++] = zone[from + sources[j]];
            }
        }
    }

    /** Adds the points in which one clock is lower, down to 0. */
    static void dropLowerBounds(int[] zone, int rows, int row) {
        for (int other = 0; other < rows; other++) {
            if (other != row) {
                zone[other * rows + row] = zone[other * rows];
            }
        }
    }

    /** Adds the points in which one clock is higher, up to a limit that it is within. */
    static void raiseUpperBounds(int[] zone, int rows, int row, int limit) {
        for (int other = 0; other < rows; other++) {
            if (other != row) {
                zone[row * rows + other] = sum(limit, zone[other]);
            }
        }
    }

    /** Forgets what tells the values of a clock apart that are all at or beyond its stop. So there are finitely many zones. */
    static void extrapolate(int[] zone, int rows, int[] stops) {
        long looseRows = 0;
        for (int row = 1; row < rows; row++) {
            int stop = stops[row];
            if (highest(zone, rows, row) <= stop) {
                continue;
            }
            boolean stopped = lowest(zone, row) >= stop;
            boolean loosened = false;
            for (int other = 0; other < rows; other++) {
                int above = row * rows + other;
                int below = other * rows + row;
                if (other != row && zone[above] != INFINITE && (stopped || zone[above] > stop)) {
                    zone[above] = INFINITE;
                    loosened = true;
                }
                if (other != row && (stopped || zone[below] < -stop)) {
                    int looser = stopped && other != 0 ? INFINITE : -stop;
                    loosened |= zone[below] != looser;
                    zone[below] = looser;
                }
            }
            looseRows |= loosened ? 1L << row : 0;
        }
        if (looseRows != 0) {
            closeAround(zone, rows, looseRows);
        }
    }

    /**
     * Closes a zone that was closed before some bounds were loosened. No other bound can become tighter than it was, so only the rows and the
     * columns that have those are worked on.
     *
     * @param loosened has a bit for each of them, modulo 64
     */
    private static void closeAround(int[] zone, int rows, long loosened) {
        for (int via = 0; via < rows; via++) {
            for (long left = loosened; left != 0; left &= left - 1) {
                for (int row = Long.numberOfTrailingZeros(left); row < rows; row += Long.SIZE) {
                    tightenRow(zone, rows, row * rows, via);
                    int last = zone[via * rows + row];
                    for (int from = 0; from < rows * rows && last != INFINITE; from += rows) {
                        zone[from + row] = Math.min(zone[from + row], sum(zone[from + via], last));
                    }
                }
            }
        }
    }

    /** Tightens the row that begins at some index by the paths through another. */
    private static void tightenRow(int[] zone, int rows, int from, int via) {
        int first = zone[from + via];
        if (first != INFINITE) {
            for (int to = 0; to < rows; to++) {
                zone[from + to] = Math.min(zone[from + to], sum(first, zone[via * rows + to]));
            }
        }
    }

    static void close(int[] zone, int rows) {
        for (int via = 0; via < rows; via++) {
            for (int from = 0; from < rows * rows; from += rows) {
                tightenRow(zone, rows, from, via);
            }
        }
    }

    static boolean isWithin(int[] inner, int innerAt, int[] outer, int outerAt, int size) {
        for (int index = 0; index < size; index++) {
            if (inner[innerAt + index] > outer[outerAt + index]) {
                return false;
            }
        }
        return true;
    }

    /** Grows a zone to the least one that holds another too. */
    static void growToHull(int[] zone, int[] other, int otherAt, int size) {
        for (int index = 0; index < size; index++) {
            zone[index] = Math.max(zone[index], other[otherAt + index]);
        }
    }

    /**
     * Whether the hull of two zones has no whole point outside both. It has one just if some bound of the first and some bound of the
     * second can both be broken within the hull (Bagnara, Hill and Zaffanella's test for exact joins).
     */
    static boolean fillTheirHull(int[] one, int[] other, int at, int rows) {
        for (int i = 0; i < rows; i++) {
            for (int j = 0; j < rows; j++) {
                if (sum(one[i * rows + j], other[at + j * rows + i]) < -1) {
                    return false;
                }
            }
        }
        for (int i = 0; i < rows; i++) {
            for (int j = 0; j < rows; j++) {
                if (one[i * rows + j] < other[at + i * rows + j] && breaksBoth(one, other, at, rows, i, j)) {
                    return false;
                }
            }
        }
        return true;
    }

    private static boolean breaksBoth(int[] one, int[] other, int at, int rows, int i, int j) {
        for (int k = 0; k < rows; k++) {
            int back = Math.max(one[k * rows + j], other[at + k * rows + j]);
            for (int l = 0; l < rows; l++) {
                int second = other[at + k * rows + l];
                if (second < one[k * rows + l]) {
                    int hull = sum(Math.max(one[i * rows + l], other[at + i * rows + l]), back);
                    if (hull == INFINITE || (long) one[i * rows + j] + second + 2 <= hull) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
