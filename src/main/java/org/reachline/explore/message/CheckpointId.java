package org.reachline.explore.message;

import java.util.Comparator;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a checkpoint of a run, and its files. The checkpoints of one attempt also share their workers' logs, and a repair passes those on to the next. */
public record CheckpointId(long attempt, int number) {
    /** No run has this one. */
    public static final CheckpointId BEFORE_ALL = new CheckpointId(Long.MIN_VALUE, 0);

    public static final Comparator<CheckpointId> OLDEST_FIRST =
            Comparator.comparingLong(CheckpointId::attempt).thenComparingInt(CheckpointId::number);

    static final String SPILL = "spill";

    /** Matches all these names. Its groups are the attempt, and the number unless the file is part of a log. */
    static final Pattern FILE_NAME = Pattern.compile("(?:manifest|states|spill)-(\\d+)-(?:(\\d+)|log)(?:-.*)?");

    public String manifest() {
        return "manifest-" + attempt + "-" + number;
    }

    /** Names a further manifest of this checkpoint, which some attempt writes under a number of its own. */
    public String manifestBy(CheckpointId mending) {
        return manifest() + "-" + mending.attempt + "-" + mending.number;
    }

    public String snapshotPrefix(int worker) {
        return "states-" + attempt + "-" + number + "-" + worker + "-";
    }

    /** Files of states that do not fit in memory are of no checkpoint, and only of use to their attempt. */
    public static String spillPrefix(long attempt, int worker) {
        return SPILL + "-" + attempt + "-log-" + worker + "-";
    }

    /** Whether a file holds the states that an attempt before some other had on disk. */
    public static boolean isSpilledBefore(long attempt, String file) {
        return file.startsWith(SPILL) && attemptOfLog(file).orElse(attempt) < attempt;
    }

    /** Returns the attempt that wrote the files with a prefix, if they are a log. */
    public static OptionalLong attemptOfLog(String prefix) {
        Matcher name = FILE_NAME.matcher(prefix);
        return name.matches() && name.group(2) == null
                ? OptionalLong.of(Long.parseLong(name.group(1)))
                : OptionalLong.empty();
    }

    public static String logPrefix(long attempt, int worker) {
        return "states-" + attempt + "-log-" + worker + "-";
    }
}
