package org.reachline.explore.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A segment that one worker answers for, wherever its states are at the moment. Used by that worker's thread. */
final class KeptSegment {
    final long number;
    final long attempt;
    int count;

    /** Ties a file to the content that was logged, whatever its name. */
    int checksum;

    /** Null while the states are only in files. */
    @Nullable
    Segment content;

    /** Whether this node has the file. */
    boolean written;

    /** The nodes on which the file is synced. */
    List<String> holders = List.of();

    boolean loading;

    /** How many cursors need the content soon. */
    int pins;

    KeptSegment(long number, long attempt) {
        this.number = number;
        this.attempt = attempt;
    }

    String fileName() {
        return "segment-" + attempt + "-" + Long.toHexString(number);
    }

    /** Whether the content can be read again if it is dropped. */
    boolean inFiles() {
        return written || !holders.isEmpty();
    }
}
