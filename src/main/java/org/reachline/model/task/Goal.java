package org.reachline.model.task;

/** A kind of state for which an engine must give a path, if one is reachable. */
public record Goal(Kind kind, int configuration, int index) {
    /** What is looked for, and what {@code index} means. */
    public enum Kind {
        /** No edge leaves the state. The index is 0. */
        DEADLOCK,
        /** The configuration's invariant of this index is false. */
        INVARIANT,
        /** The guard holds of the task's switch of this index, which leads outside. */
        EXIT,
        /**
         * The state is no deadlock, yet no path from it fires a transition that falls due. The index is 0. An engine
         * gives a path to one in each configuration that has one, since revisions are compared by those.
         */
        STANDSTILL,
        /** Steps alone never let time pass again. The index is 0. See {@link Outcome#knowsTimeLocks}. */
        TIME_LOCK
    }
}
