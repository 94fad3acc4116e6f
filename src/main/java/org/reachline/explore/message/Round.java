package org.reachline.explore.message;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A round of expansion, whose successors in other shards wait for the next. A worker answers the wave that began it once
 * it has finished, or has used up the time. Rounds affect only the order of the search.
 *
 * @param number rises from round to round
 * @param admits whether markings that were never expanded take part
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record Round(int number, boolean admits, long longestNanos) {
    /** Workers expand as they please, and answer at once. */
    public static final Round NONE = new Round(0, false, 0);
}
