package org.reachline.states.symbolic;

import org.reachline.states.clocks.WaitEffect;

/**
 * The backward operations of a {@link SetKind}, which {@link MovePreimages} describes. Every result is a part of the set that it was given, in
 * the same layout. No set that it is given is empty. The kind's thread uses it.
 */
interface SourceFinder {
    int sources(int set, TimingShape shape, int effect, int targets, MovePreimages.Delay delay, WaitEffect waits);

    int timedSources(int set, TimingShape shape, int effect, long time, WaitEffect waits);

    /** The shape {@link TimingShape#mayRest}. */
    int atRest(int set, TimingShape shape);

    /** Returns the states in which time passes, and nothing is due yet. */
    int notDue(int set, TimingShape shape);

    int withTime(int set, long time, WaitEffect waits);

    int timedNews(int offered, int fresh);

    int lasting(int set, long time);

    int capped(int set, long time);

    long longestTime(int set);
}
