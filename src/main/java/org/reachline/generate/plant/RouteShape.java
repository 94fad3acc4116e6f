package org.reachline.generate.plant;

/** The shape of a line's route. */
public enum RouteShape {
    /** Each station hands its part straight to the next. */
    CHAIN,
    /** One robot does two or three of the hand-overs. */
    ROBOT,
    /** Parts ride on a fixed number of pallets, which return from the end of the line to its start. */
    RING,
    /** Every part visits one machine twice. */
    REENTRANT
}
