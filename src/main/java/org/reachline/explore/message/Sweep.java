package org.reachline.explore.message;

import java.util.List;
import java.util.regex.Matcher;

/**
 * Says which of a run's files are garbage: those of all checkpoints before one, except a few. It needs no list of files,
 * so it also finds those that a crash or a failed checkpoint left. It is harmless however late it arrives.
 *
 * @param kept the newest first
 * @param keptLogs the prefixes of the logs that have outlasted their attempts
 */
public record Sweep(CheckpointId before, List<CheckpointId> kept, List<String> keptLogs) {
    public boolean removes(String file) {
        Matcher name = CheckpointId.FILE_NAME.matcher(file);
        if (!name.matches()) {
            return false;
        }
        long attempt = Long.parseLong(name.group(1));
        if (name.group(2) == null) {
            return attempt < before.attempt()
                    && (file.startsWith(CheckpointId.SPILL) || !mayNeedLogsOf(attempt))
                    && keptLogs.stream().noneMatch(file::startsWith);
        }
        int number = Integer.parseInt(name.group(2));
        boolean earlier = attempt < before.attempt() || (attempt == before.attempt() && number < before.number());
        return earlier && !kept.contains(new CheckpointId(attempt, number));
    }

    /**
     * The owners of an attempt that has committed nothing may still hold their tables. A later attempt can roll those back to the newest checkpoint, and
     * its own checkpoints then have their logs.
     */
    private boolean mayNeedLogsOf(long attempt) {
        return kept.stream().anyMatch(id -> id.attempt() == attempt)
                || (!kept.isEmpty() && kept.getFirst().attempt() < attempt);
    }
}
