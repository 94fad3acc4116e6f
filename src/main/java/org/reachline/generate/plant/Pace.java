package org.reachline.generate.plant;

import java.util.Random;

/** How the equipment of a line is timed. */
public enum Pace {
    UNTIMED(0, 0),
    SHORT(1, 3),
    LONG(15, 70),
    WINDOWS(3, 9);

    private final int shortestCycle;
    private final int longestCycle;

    Pace(int shortestCycle, int longestCycle) {
        this.shortestCycle = shortestCycle;
        this.longestCycle = longestCycle;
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
        return switch (this) {
            case UNTIMED -> Timer.NONE;
            case SHORT -> new Timer(random.nextInt(5) / 2, random.nextInt(5) < 3 ? 1 : 0);
            case LONG -> new Timer(random.nextInt(5, 21), 0);
            case WINDOWS -> new Timer(random.nextInt(1, 5), random.nextInt(2, 6));
        };
    }
}
