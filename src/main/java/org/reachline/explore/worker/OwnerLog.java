package org.reachline.explore.worker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.reachline.explore.CheckpointLog;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.CheckpointId;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.KeptShards;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StoredFile;
import org.reachline.explore.shard.ShardMap;

/**
 * The files of the states that have entered one owner's tables, in that order, with a mark at each recent checkpoint. It passes from attempt to attempt with
 * those tables, and has a {@link FileSeries} for each. Used by the owner's thread.
 *
 * <p>The files after a mark name all that the tables have gained since, by the search or by a move. Without those states, they hold just the
 * checkpoint's states of the shards that the owner has had all the time.
 */
final class OwnerLog {
    /** The present attempt's comes last. */
    private final List<FileSeries> series = new ArrayList<>();

    private final SequencedMap<CheckpointId, Mark> marks = new LinkedHashMap<>();
    private byte[] function = {};
    private BitSet owned = new BitSet();
    private boolean hasForeignStates;

    /** The log had so many files, and the owner has had these shards ever since. */
    private record Mark(int files, BitSet shards) {}

    /** A worker of the first or a later attempt takes it over. */
    void openFor(SearchSession session, Actor worker, SearchParty seat) {
        series.removeIf(files -> files.size() == 0);
        series.replaceAll(files -> files.passTo(session, worker));
        series.add(new FileSeries(session, worker, CheckpointId.logPrefix(session.attempt(), seat.number())));
    }

    /** Whether it may have states that the owner no longer holds. They do no harm as long as another owner does. */
    boolean hasForeignStates() {
        return hasForeignStates;
    }

    /** The owner drops shards without a new map. */
    void noteDropped() {
        hasForeignStates = true;
    }

    /** Lets go of all that it has. */
    void beginAnew() {
        FileSeries next = series.getLast().successor();
        close();
        marks.clear();
        series.clear();
        series.add(next);
        hasForeignStates = false;
    }

    List<String> prefixes() {
        return series.stream()
                .filter(files -> files.size() > 0)
                .map(FileSeries::prefix)
                .toList();
    }

    void write(byte[] content) {
        series.getLast().write(content);
    }

    boolean congested() {
        return series.getLast().congested();
    }

    boolean writing() {
        return series.stream().anyMatch(FileSeries::writing);
    }

    boolean broken() {
        return series.stream().anyMatch(FileSeries::broken);
    }

    /** Does what {@link FileSeries#secure} does, for all its files. */
    void secure(List<SearchParty> owners, int copies, Consumer<List<FileRange>> then, Consumer<Throwable> onFailure) {
        Consumer<List<FileRange>> rest = then;
        for (FileSeries files : series.reversed()) {
            int count = files.size();
            Consumer<List<FileRange>> next = rest;
            rest = before -> files.secure(
                    count,
                    owners,
                    copies,
                    ranges -> next.accept(
                            Stream.concat(before.stream(), ranges.stream()).toList()),
                    onFailure);
        }
        rest.accept(List.of());
    }

    /** The owner has a new map. */
    void assign(ShardMap map, int self) {
        BitSet before = owned;
        owned = map.shardsOf(self);
        hasForeignStates |=
                before.stream().anyMatch(shard -> !owned.get(shard) || !Arrays.equals(function, map.function()));
        marks.values()
                .forEach(mark -> mark.shards().and(Arrays.equals(function, map.function()) ? owned : new BitSet()));
        function = map.function();
    }

    /** The tables hold just a checkpoint's states of their shards, and all of those are in the log. */
    void mark(CheckpointId checkpoint) {
        marks.putLast(
                checkpoint, new Mark(series.stream().mapToInt(FileSeries::size).sum(), (BitSet) owned.clone()));
        if (marks.size() > CheckpointLog.KEPT) {
            marks.pollFirstEntry();
        }
    }

    /** Returns the checkpoints to which the tables can be rolled back. Tables that log nothing have none. */
    List<KeptShards.Fallback> fallbacks() {
        List<KeptShards.Fallback> fallbacks = new ArrayList<>();
        marks.forEach((checkpoint, mark) -> {
            if (mark.files() > 0 && !mark.shards().isEmpty() && !written().isCompletedExceptionally()) {
                fallbacks.add(new KeptShards.Fallback(checkpoint, mark.shards().toLongArray()));
            }
        });
        return fallbacks;
    }

    /** Completes once all its files can be read. */
    CompletableFuture<Void> written() {
        return CompletableFuture.allOf(series.stream().map(FileSeries::written).toArray(CompletableFuture<?>[]::new));
    }

    /** Gives up all marks but that of a checkpoint, and returns the files after that one. An owner without it is new, and has none. */
    List<StoredFile> beginRollback(CheckpointId checkpoint) {
        marks.keySet().retainAll(List.of(checkpoint));
        List<StoredFile> later = new ArrayList<>();
        marks.values()
                .forEach(mark ->
                        splitAt(mark, (files, before) -> files.filesFrom(before).forEach(later::add)));
        return later;
    }

    /** Deletes those files, whose states have left the tables. If some could not be read, no rollback can follow. */
    void endRollback(boolean allRead) {
        if (!allRead) {
            marks.clear();
        }
        marks.values().forEach(mark -> splitAt(mark, FileSeries::truncate));
    }

    /** Gives each series, with the number of its files that come before a mark. */
    private void splitAt(Mark mark, ObjIntConsumer<FileSeries> action) {
        int left = mark.files();
        for (FileSeries files : series) {
            int before = Math.min(left, files.size());
            left -= before;
            action.accept(files, before);
        }
    }

    /** Deletes the files that no checkpoint can have. */
    void close() {
        series.forEach(FileSeries::deleteUnsecured);
    }
}
