package org.reachline.cluster.jobs;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.reachline.catalog.Catalog;
import org.reachline.explore.CheckpointLog;

/**
 * The checkpoint entries of every unfinished run, during one lead. One thread uses it.
 *
 * <p>Writes apply in order, so an entry may be handed to the next attempt before it is durable: what it points to is
 * durable already.
 */
public final class CheckpointLedger {
    private static final String PREFIX = "checkpoints/";

    /** The attempt that committed a checkpoint, the size of its group, and about how many states it had stored. */
    public record Mark(long attempt, int cores, long states) {}

    /** A run's entries, newest first, and the mark of the newest. */
    record Log(Mark mark, List<byte[]> entries) {}

    private final Catalog.Lead lead;
    private final CheckpointedTasks tasks;
    private final Map<String, Log> logs = new LinkedHashMap<>();

    public CheckpointLedger(Catalog.Lead lead) {
        this.lead = lead;
        tasks = new CheckpointedTasks(lead);
        lead.scan(PREFIX)
                .forEach((key, value) -> logs.put(key.substring(PREFIX.length()), Records.read(value, Log.class)));
    }

    /** Returns the runs that have entries. */
    public Set<String> runs() {
        return Collections.unmodifiableSet(logs.keySet());
    }

    /** A task is to be kept there only after its first entry, and is forgotten with the entries. */
    public CheckpointedTasks tasks() {
        return tasks;
    }

    public List<byte[]> entries(String run) {
        return Optional.ofNullable(logs.get(run)).map(Log::entries).orElse(List.of());
    }

    public Optional<Mark> newest(String run) {
        return Optional.ofNullable(logs.get(run)).map(Log::mark);
    }

    /** Tells whether a later attempt than this one has committed. */
    public boolean superseded(String run, long attempt) {
        return newest(run).filter(mark -> mark.attempt() > attempt).isPresent();
    }

    /** Adds an entry of the run's current attempt. A repeated entry is kept once. */
    public CompletableFuture<Void> commit(String run, Mark mark, byte[] entry) {
        checkState(!superseded(run, mark.attempt()), "attempt %s of %s is stale", mark.attempt(), run);
        Stream<byte[]> older = entries(run).stream().filter(other -> !Arrays.equals(other, entry));
        Log log = new Log(
                mark,
                Stream.concat(Stream.of(entry), older).limit(CheckpointLog.KEPT).toList());
        logs.put(run, log);
        return lead.write(Map.of(PREFIX + run, Records.write(log)), Set.of());
    }

    /** Drops a run's entries. If the write fails, the next leader finds them unclaimed and drops them. */
    public void forget(String run) {
        tasks.forget(run);
        if (logs.remove(run) != null) {
            var _ = lead.write(Map.of(), Set.of(PREFIX + run));
        }
    }
}
