package org.reachline.walk;

/** A walk that is yet to be made, with up to so many moves after its start. */
record WalkPlan(WalkStart start, int moves, WalkHabits habits) {}
