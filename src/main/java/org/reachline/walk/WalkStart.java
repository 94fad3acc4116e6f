package org.reachline.walk;

/**
 * How a walk begins.
 *
 * @param path moves that an earlier walk of the same model has made, or none
 * @param unwatched so many of its first moves are not shown to the listener, which makes them several times cheaper
 * @param wantedSwitch a switch that the walk takes as soon as it is open, or {@link WalkPath#NO_SWITCH}
 */
record WalkStart(WalkPath path, int unwatched, int wantedSwitch) {
    static WalkStart after(WalkPath path) {
        return new WalkStart(path, 0, WalkPath.NO_SWITCH);
    }
}
