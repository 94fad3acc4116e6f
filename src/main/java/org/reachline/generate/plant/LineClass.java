package org.reachline.generate.plant;

import java.util.List;
import java.util.Locale;

/** The three kinds of line that make up a night, each with its share of the states and of the configurations. */
public enum LineClass {
    /** Chains whose stations meet only their neighbours, with short timers or none. */
    LOOSE(0.60, 20),
    /** Lines that share a robot, circulate pallets or visit a machine twice. */
    SHARED(0.25, 11),
    /** Chains with long timers or open windows. */
    SLOW(0.15, 8);

    private final double stateShare;
    private final int configurations;

    LineClass(double stateShare, int configurations) {
        this.stateShare = stateShare;
        this.configurations = configurations;
    }

    public double stateShare() {
        return stateShare;
    }

    public int configurations() {
        return configurations;
    }

    /** Returns the pace of one of this class's lines. Successive turns go through all that the class has. */
    public Pace pace(int turn) {
        if (this != SLOW) {
            return Pace.SHORT;
        }
        return turn % 2 == 0 ? Pace.LONG : Pace.WINDOWS;
    }

    /** Returns the layout of one of this class's lines. Successive turns go through all that the class has. */
    public RouteShape layout(int turn) {
        return this == SHARED
                ? List.of(RouteShape.ROBOT, RouteShape.RING, RouteShape.REENTRANT)
                        .get(Math.floorMod(turn, 3))
                : RouteShape.CHAIN;
    }

    /** Returns the name that options, files and manifests use. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
