package org.reachline.generate.plant;

import java.util.Random;

/** How the equipment of a line is timed. */
public enum Pace {
    UNTIMED(0, 0, 0, 0),
    SHORT(1, 4, 1, 2),
    LONG(15, 70, 5, 20),
    WINDOWS(3, 9, 1, 4);

    private final int shortestCycle;
    private final int longestCycle;
    private final int shortestDelay;
    private final int longestDelay;

    Pace(int shortestCycle, int longestCycle, int shortestDelay, int longestDelay) {
        this.shortestCycle = shortestCycle;
        this.longestCycle = longestCycle;
        this.shortestDelay = shortestDelay;
        this.longestDelay = longestDelay;
    }

    public int longestCycle() {
        return longestCycle;
    }

    /** Draws a station's cycle time. */
    public int drawCycle(Random random) {
        return random.nextInt(shortestCycle, longestCycle + 1);
    }

    /** Draws one of the timers inside a module. */
    public Timer drawTimer(Random random) {
        int slack = switch (this) {
            case UNTIMED, LONG -> 0;
            case SHORT -> random.nextInt(4) == 0 ? 1 : 0;
            case WINDOWS -> random.nextInt(2, 6);
        };
        return new Timer(random.nextInt(shortestDelay, longestDelay + 1), slack);
    }
}
