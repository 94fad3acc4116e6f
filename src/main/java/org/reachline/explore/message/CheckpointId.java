package org.reachline.explore.message;

import java.util.regex.Pattern;

/** Names a checkpoint of a run, and its files. The checkpoints of one attempt also share their workers' logs. */
public record CheckpointId(long attempt, int number) {
    /** Matches all these names. Its groups are the attempt, and the number unless the file is part of a log. */
    static final Pattern FILE_NAME = Pattern.compile("(?:manifest|states)-(\\d+)-(?:(\\d+)|log)(?:-.*)?");

    public String manifest() {
        return "manifest-" + attempt + "-" + number;
    }

    public String snapshotPrefix(int worker) {
        return "states-" + attempt + "-" + number + "-" + worker + "-";
    }

    public static String logPrefix(long attempt, int worker) {
        return "states-" + attempt + "-log-" + worker + "-";
    }
}
