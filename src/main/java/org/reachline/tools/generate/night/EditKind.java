package org.reachline.tools.generate.night;

/** What an engineer did in one revision. */
public enum EditKind {
    TIMING,
    NEW_TRANSITION,
    REWIRING,
    /** A guard, a mode or a switch is added or taken away. */
    LOGIC,
    /** A property is added or deleted, or its bound is moved. */
    REQUIREMENT,
    RENAME,
    COMMENT,
    REVERT,
    MISTAKE,
    /** The revision is invalid. */
    TYPING_ERROR,
    /** The line gets many times the states. */
    EXTENSION;

    /** Tells whether the engineer's next revision starts from this one. */
    public boolean isBuiltUpon() {
        return this != MISTAKE && this != TYPING_ERROR && this != EXTENSION;
    }
}
