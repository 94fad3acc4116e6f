package org.reachline.tools.generate.night;

import java.util.Random;

/** What an engineer did in one revision, and in how many of a hundred revisions. */
public enum EditKind {
    TIMING(41),
    NEW_TRANSITION(16),
    REWIRING(10),
    RENAME(10),
    COMMENT(5),
    REVERT(8),
    MISTAKE(8),
    /** The line is rebuilt with about a hundred times the states. Only small lines allow it, so it is rarer. */
    EXTENSION(2);

    private final int percent;

    EditKind(int percent) {
        this.percent = percent;
    }

    static EditKind draw(Random random) {
        int left = random.nextInt(100);
        for (EditKind kind : values()) {
            left -= kind.percent;
            if (left < 0) {
                return kind;
            }
        }
        throw new AssertionError("the percentages add up to less than 100");
    }

    /** Tells whether the engineer's next revision starts from this one. */
    boolean isBuiltUpon() {
        return this != MISTAKE && this != EXTENSION;
    }
}
