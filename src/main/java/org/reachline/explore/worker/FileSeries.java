package org.reachline.explore.worker;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.CopyTargets;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.FileRange;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StoredFile;
import org.reachline.platform.transport.Peer;

/**
 * Numbered files of one worker, each with one batch. They are written in the background, and made durable only when a
 * checkpoint needs them. After a write has failed, no more is written, and no checkpoint can use the series. Used by
 * that worker's thread.
 */
final class FileSeries {
    private static final int MOST_WRITES = 4;

    /** A file waits for two syncs and a round trip, so a node's workers have about this many on the way between them. */
    private static final int COPIES_AT_ONCE = 8;

    /** One failure is mostly that of a link. */
    private static final int FAILURES_OF_A_BROKEN_SERIES = 2;

    private final SearchSession session;
    private final Actor worker;
    private final String prefix;

    /** The holders of each file that has been secured, from the first on. */
    private final List<List<Peer>> secured = new ArrayList<>();

    /** The secured files that lack a copy, since it is gone, is on a node that does not answer, could now be further away, or was not wanted then. */
    private final BitSet alone = new BitSet();

    /** Completes once all files that were begun are written, and fails if one is not. */
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

    private int begun;
    private int writing;
    private int failuresInARow;
    private @Nullable Throwable failure;

    FileSeries(SearchSession session, Actor worker, String prefix) {
        this.session = session;
        this.worker = worker;
        this.prefix = prefix;
    }

    /** Returns the same files for the worker of a later attempt, which adds none. This is no longer used. */
    FileSeries passTo(SearchSession laterSession, Actor laterWorker) {
        FileSeries passed = new FileSeries(laterSession, laterWorker, prefix);
        passed.secured.addAll(secured);
        passed.alone.or(alone);
        passed.written = written;
        passed.begun = begun;
        passed.follow(written);
        return passed;
    }

    /** Returns an empty series for the same worker, with further names. */
    FileSeries successor() {
        return new FileSeries(session, worker, prefix + "anew-");
    }

    String prefix() {
        return prefix;
    }

    int size() {
        return begun;
    }

    CompletableFuture<Void> written() {
        return written;
    }

    /** Returns its files from a number on. */
    Stream<StoredFile> filesFrom(int first) {
        return IntStream.range(first, begun)
                .mapToObj(number -> new StoredFile(
                        prefix + number,
                        number < secured.size()
                                ? secured.get(number)
                                : List.of(session.environment().self())));
    }

    /** Deletes all files but the first so many. None is being written or secured. If it deletes any, none may be added, since a name is written once. */
    void truncate(int count) {
        deleteFrom(count);
        begun = count;
        secured.subList(Math.min(count, secured.size()), secured.size()).clear();
        alone.clear(count, Integer.MAX_VALUE);
    }

    /** Whether the worker should wait before it makes another batch. It is woken when a write ends. */
    boolean congested() {
        return congested(1);
    }

    /** Does the same for a worker that makes so many batches at once. */
    boolean congested(int batches) {
        return writing >= MOST_WRITES + batches - 1;
    }

    boolean writing() {
        return writing > 0;
    }

    /** Whether a write has failed, or the files have lately been impossible to secure, as when all copies of one are lost. */
    boolean broken() {
        return failure != null || failuresInARow >= FAILURES_OF_A_BROKEN_SERIES;
    }

    void write(byte[] content) {
        if (failure == null) {
            CompletableFuture<Void> write = session.files().write(prefix + begun++, content);
            written = CompletableFuture.allOf(written, write);
            follow(write);
        }
    }

    private void follow(CompletableFuture<Void> write) {
        writing++;
        worker.await(write, _ -> writing--, cause -> {
            writing--;
            failure = cause;
            deleteUnsecured();
        });
    }

    /**
     * Syncs and copies the first {@code count} files, which are written, a few at a time. Those that an earlier checkpoint
     * secured are copied again if their copy has been lost since, or was made while there was no better place. Then it gives all that are secured, which are more
     * only if a later checkpoint has replaced the caller's.
     */
    void secure(
            int count,
            List<SearchParty> owners,
            int copies,
            Consumer<List<FileRange>> then,
            Consumer<Throwable> onFailure) {
        List<Peer> copyTargets = CopyTargets.of(session.environment().self(), owners, session.plan());
        int atOnce = Math.ceilDiv(
                COPIES_AT_ONCE, (int) owners.stream().filter(session::isLocal).count());
        Securing securing = new Securing(count, atOnce, copies, new ArrayList<>(copyTargets), then, onFailure);
        session.files().firstKeeper(copyTargets).ifPresent(keeper -> {
            for (int number = 0; number < secured.size(); number++) {
                List<Peer> holders = secured.get(number);
                if (isSaferOn(keeper, holders)) {
                    securing.gone.putAll(number, holders);
                    alone.set(number);
                } else if (holders.size() < copies && !holders.containsAll(copyTargets)) {
                    alone.set(number);
                }
            }
        });
        List<Peer> keepers = secured.stream()
                .flatMap(List::stream)
                .filter(holder -> !holder.equals(session.environment().self()))
                .distinct()
                .toList();
        securing.check(keepers.iterator());
    }

    private static boolean isSaferOn(Peer keeper, List<Peer> holders) {
        String machine = holders.getFirst().machine();
        return holders.size() == 1
                || (!keeper.machine().equals(machine)
                        && holders.getLast().machine().equals(machine));
    }

    /** Deletes the files that no checkpoint can have. */
    void deleteUnsecured() {
        deleteFrom(secured.size());
    }

    private void deleteFrom(int first) {
        filesFrom(first).forEach(file -> session.files().delete(file.name(), file.holders()));
    }

    /** One checkpoint's way through the files. One that was given up may still be on its way. */
    private final class Securing {
        private final int count;
        private final int atOnce;
        private final int copies;
        private final List<Peer> targets;
        private final Consumer<List<FileRange>> then;
        private final Consumer<Throwable> onFailure;

        /** By the number of a file: those of its holders that no longer count. */
        private final SetMultimap<Integer, Peer> gone = HashMultimap.create();

        Securing(
                int count,
                int atOnce,
                int copies,
                List<Peer> targets,
                Consumer<List<FileRange>> then,
                Consumer<Throwable> onFailure) {
            this.count = count;
            this.atOnce = atOnce;
            this.copies = copies;
            this.targets = targets;
            this.then = then;
            this.onFailure = onFailure;
        }

        /** Asks each node that has taken copies which ones it still has. */
        void check(Iterator<Peer> keepers) {
            if (!keepers.hasNext()) {
                copyNext();
                return;
            }
            Peer keeper = keepers.next();
            int known = secured.size();
            Consumer<BitSet> note = held -> {
                for (int number = 0; number < known; number++) {
                    if (secured.get(number).contains(keeper) && !held.get(number)) {
                        gone.put(number, keeper);
                        alone.set(number);
                    }
                }
                check(keepers);
            };
            worker.await(session.files().list(prefix, keeper), note, _ -> {
                // Each file would otherwise wait for it first.
                if (targets.remove(keeper)) {
                    targets.add(keeper);
                }
                note.accept(new BitSet());
            });
        }

        private void copyNext() {
            if (failure != null) {
                onFailure.accept(failure);
            } else if (alone.isEmpty() && secured.size() >= count) {
                failuresInARow = 0;
                List<FileRange> ranges = new ArrayList<>();
                secured.forEach(holders -> FileRange.append(ranges, prefix, holders));
                then.accept(List.copyOf(ranges));
            } else {
                copy(IntStream.concat(alone.stream(), IntStream.range(secured.size(), count))
                        .limit(atOnce)
                        .boxed()
                        .toList());
            }
        }

        /** The numbers ascend. */
        private void copy(List<Integer> numbers) {
            Map<Integer, CompletableFuture<List<Peer>>> begun = Maps.toMap(
                    numbers,
                    number -> session.files()
                            .secure(prefix + number, List.copyOf(targets), holdersLeftOf(number), copies));
            worker.await(
                    CompletableFuture.allOf(begun.values().toArray(CompletableFuture<?>[]::new)),
                    _ -> {
                        begun.forEach((number, holders) -> record(number, holders.join()));
                        copyNext();
                    },
                    cause -> {
                        failuresInARow++;
                        onFailure.accept(cause);
                    });
        }

        private List<Peer> holdersLeftOf(int number) {
            return number < secured.size()
                    ? secured.get(number).stream()
                            .filter(holder -> !gone.containsEntry(number, holder))
                            .toList()
                    : List.of();
        }

        private void record(int number, List<Peer> holders) {
            if (number == secured.size()) {
                secured.add(holders);
            } else if (alone.get(number)) {
                secured.set(number, holders);
                alone.clear(number);
            }
        }
    }
}
