package org.reachline.explore.coordinator;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.CopyTargets;
import org.reachline.explore.group.RunFiles;
import org.reachline.explore.group.SearchSession;
import org.reachline.explore.message.Inventory;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.StoredFile;
import org.reachline.platform.transport.Peer;

/**
 * Keeps the newest usable checkpoint on two nodes that stay, in every phase of an attempt. It asks the holders now and then what they have,
 * copies the files that have lost one, and commits the checkpoint again with their new holders. Used by the coordinator's thread.
 */
final class CheckpointMender {
    private static final long LEAST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long PAUSE_PER_HOLDER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int COPIES_AT_ONCE = 4;

    private final SearchSession session;
    private final Actor coordinator;
    private final Checkpoints checkpoints;
    private final Supplier<List<SearchParty>> workers;

    /** The new holders of the watched checkpoint's files, by their names. */
    private final Map<String, List<Peer>> moved = new HashMap<>();

    private @Nullable Pointer watched;
    /** What the holders said at the last look. The silent ones are missing. */
    private Map<Peer, Inventory> heard = Map.of();
    /** A holder may be merely busy, so it is given up only if it is silent twice in a row. */
    private Set<Peer> silentBefore = Set.of();

    /** The leaving holders that were told to stay. */
    private Set<Peer> claimed = Set.of();

    private long dueNanos;
    private boolean working;

    CheckpointMender(
            SearchSession session, Actor coordinator, Checkpoints checkpoints, Supplier<List<SearchParty>> workers) {
        this.session = session;
        this.coordinator = coordinator;
        this.checkpoints = checkpoints;
        this.workers = workers;
    }

    void advance() {
        Checkpoints.Saved newest = checkpoints.basis().orElse(null);
        if (working || newest == null || checkpoints.busy()) {
            return;
        }
        if (!newest.pointer().equals(watched)) {
            boolean justResumed = watched == null && newest.pointer().id().attempt() < session.attempt();
            watched = newest.pointer();
            moved.clear();
            dueNanos = session.nanoTime() + (justResumed ? 0 : LEAST_PAUSE_NANOS);
        }
        if (session.nanoTime() - dueNanos >= 0) {
            look(newest);
        }
    }

    private void look(Checkpoints.Saved saved) {
        working = true;
        List<StoredFile> files = filesOf(saved)
                .map(file -> new StoredFile(file.name(), moved.getOrDefault(file.name(), file.holders())))
                .toList();
        List<Peer> holders = files.stream()
                .flatMap(file -> file.holders().stream())
                .distinct()
                .toList();
        gather(holders, session.files()::inventory, answers -> {
            heard = answers;
            List<Peer> silent = holders.stream()
                    .filter(holder -> !answers.containsKey(holder))
                    .toList();
            boolean sure = silent.isEmpty() || silent.stream().anyMatch(silentBefore::contains);
            silentBefore = Set.copyOf(silent);
            // The entries of one that stays broken would push those of older, whole ones out of the log.
            boolean whole =
                    files.stream().allMatch(file -> copiesOf(file).findAny().isPresent());
            claimLastCopies(saved, whole);
            boolean hasKeeper = session.files().firstKeeper(targets()).isPresent();
            copy(
                    saved,
                    Iterators.partition(
                            files.stream()
                                    .filter(file -> sure && whole && lacksCopy(file, hasKeeper))
                                    .iterator(),
                            COPIES_AT_ONCE));
        });
    }

    /** It goes by the committed holders, since a reader knows no others. */
    private void claimLastCopies(Checkpoints.Saved saved, boolean whole) {
        Set<Peer> needed = filesOf(saved)
                .filter(file -> whole && copiesOf(file).allMatch(Inventory::leaving))
                .flatMap(file -> file.holders().stream())
                .filter(heard::containsKey)
                .collect(Collectors.toSet());
        Sets.union(claimed, needed).forEach(holder -> session.files().claim(holder, needed.contains(holder)));
        claimed = needed;
    }

    private static Stream<StoredFile> filesOf(Checkpoints.Saved saved) {
        return Stream.concat(
                saved.manifest().files().stream(), Stream.of(saved.pointer().manifest()));
    }

    /** A node that has no other to keep a copy makes do with its own. */
    private boolean lacksCopy(StoredFile file, boolean hasKeeper) {
        if (hasKeeper) {
            return copiesOf(file).filter(held -> !held.leaving()).count() < 2;
        }
        String self = session.environment().self().name();
        return copiesOf(file).allMatch(Inventory::leaving)
                && file.holders().stream().noneMatch(holder -> holder.name().equals(self));
    }

    private Stream<Inventory> copiesOf(StoredFile file) {
        return file.holders().stream()
                .flatMap(holder -> Stream.ofNullable(heard.get(holder)))
                .filter(held -> held.names().contains(file.name()));
    }

    /** Stops where a newer checkpoint makes it needless, or where no file could be copied. */
    private void copy(Checkpoints.Saved saved, Iterator<List<StoredFile>> lacking) {
        if (!lacking.hasNext() || !mayRecommit(saved)) {
            conclude(saved);
            return;
        }
        gather(lacking.next(), this::copyFile, copied -> {
            copied.forEach((file, holders) -> {
                if (!holders.equals(file.holders())) {
                    moved.put(file.name(), holders);
                }
            });
            if (copied.isEmpty()) {
                conclude(saved);
            } else {
                copy(saved, lacking);
            }
        });
    }

    private void conclude(Checkpoints.Saved saved) {
        working = false;
        dueNanos = session.nanoTime() + LEAST_PAUSE_NANOS + PAUSE_PER_HOLDER_NANOS * heard.size();
        if (!moved.isEmpty() && mayRecommit(saved)) {
            Manifest old = saved.manifest();
            checkpoints.recommit(
                    saved,
                    old.withFiles(
                            old.ranges().stream()
                                    .flatMap(range -> range.movedTo(moved))
                                    .toList(),
                            old.weights()),
                    targets());
        }
    }

    private boolean mayRecommit(Checkpoints.Saved saved) {
        return !checkpoints.busy()
                && checkpoints.basis().map(Checkpoints.Saved::pointer).equals(Optional.of(saved.pointer()));
    }

    private CompletableFuture<List<Peer>> copyFile(StoredFile file) {
        RunFiles files = session.files();
        List<Peer> targets = targets();
        CompletableFuture<byte[]> content = CompletableFuture.failedFuture(new IOException("no holder answers"));
        for (Peer holder : file.holders()) {
            if (heard.containsKey(holder)) {
                content = content.exceptionallyCompose(
                        _ -> files.read(file.name(), holder).thenApply(Optional::orElseThrow));
            }
        }
        return content.thenCompose(bytes -> files.write(file.name(), bytes))
                .thenCompose(_ -> files.secure(file.name(), targets));
    }

    private List<Peer> targets() {
        return CopyTargets.of(session.environment().self(), workers.get(), session.plan()).stream()
                .sorted(Comparator.comparing(silentBefore::contains))
                .toList();
    }

    /** Does something for each key, all at once, and gives the results of those for which it has succeeded. */
    private <K, V> void gather(List<K> keys, Function<K, CompletableFuture<V>> work, Consumer<Map<K, V>> then) {
        Map<K, CompletableFuture<V>> begun = Maps.toMap(keys, work::apply);
        Runnable ended = () -> then.accept(Maps.newLinkedHashMap(Maps.transformValues(
                Maps.filterValues(begun, result -> !result.isCompletedExceptionally()), CompletableFuture::join)));
        coordinator.await(
                CompletableFuture.allOf(begun.values().toArray(CompletableFuture<?>[]::new)),
                _ -> ended.run(),
                _ -> ended.run());
    }
}
