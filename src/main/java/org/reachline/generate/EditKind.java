package org.reachline.generate;

import java.util.Random;

/** What an engineer did in one revision, and in how many of a hundred revisions. */
public enum EditKind {
    TIMING(40),
    NEW_TRANSITION(22),
    REWIRING(12),
    RENAME(10),
    REVERT(8),
    MISTAKE(8);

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
}
