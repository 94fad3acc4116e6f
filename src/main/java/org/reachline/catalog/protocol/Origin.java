package org.reachline.catalog.protocol;

import java.time.Instant;

/**
 * How a generation began.
 *
 * @param inherited how far the copy had come that it was recovered from
 * @param headStart by how many seconds its terms are ahead of the clock
 */
public record Origin(Position inherited, long headStart) {
    /** A catalog that was formed, or whose origin was not stored. */
    public static final Origin NONE = new Origin(Position.NONE, 0);

    /** Returns the present second, as its terms count it. They seldom get ahead of that. */
    public long termClock() {
        return Instant.now().getEpochSecond() + headStart;
    }
}
