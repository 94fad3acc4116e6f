package org.reachline.check.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.check.RunRole;
import org.reachline.compose.CountCopy;
import org.reachline.compose.CountSharing;
import org.reachline.compose.CountedCluster;
import org.reachline.compose.KeptStates;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.platform.failure.OptionalWork;

/**
 * Shares one composition's count through the store. It brings the lemmas of earlier revisions, and stores the new ones before any claim is
 * judged. A note then says that the task is counted. Its other compositions load those lemmas and only judge claims, and one that is still
 * counting in another way starts again to do so. If anything of this is lost, a composition counts by itself.
 *
 * <p>The composing thread uses it. It reads and writes on other threads.
 */
final class SharedCount implements CountSharing {
    private static final String WHAT = "a shared count";
    private static final long LOOK_INTERVAL_MILLIS = 300;

    private final StoredResults results;
    private final Executor readers;
    private final byte[] bytes;
    private final Task task;
    private final PlannedRun run;
    private final boolean reads;
    private final long leastKeptMillis;
    private final Supplier<List<StoredLemmas>> clusters = Suppliers.memoize(this::readClusters);
    private final CompletableFuture<Start> start;
    private CompletableFuture<Optional<Counted>> look = CompletableFuture.completedFuture(Optional.empty());
    private long nextLookMillis;
    private @Nullable CompletableFuture<Void> published;

    /** The note that all of a task's count is stored, with the configurations that its composition did not have to count. */
    record Counted(Set<Integer> restored) {}

    private record Start(Optional<Counted> counted, List<CountedCluster.Known> known, long usualOrderWork) {
        static final Start COLD = new Start(Optional.empty(), List.of(), 0);
    }

    /** Ends a composition whose task another has counted. */
    static final class Overtaken extends RuntimeException {
        Overtaken() {
            super(null, null, false, false);
        }
    }

    /**
     * Begins to read at once, unless {@code reads} is false.
     *
     * @param leastKeptMillis a quicker count is not stored
     */
    SharedCount(
            StoredResults results,
            Executor readers,
            byte[] bytes,
            PlannedRun run,
            boolean reads,
            long leastKeptMillis) {
        this.results = results;
        this.readers = readers;
        this.bytes = bytes;
        task = CanonicalTask.decode(bytes);
        this.run = run;
        this.reads = reads;
        this.leastKeptMillis = leastKeptMillis;
        start = reads
                ? CompletableFuture.supplyAsync(
                        () -> OptionalWork.attempt(WHAT, () -> Optional.of(readStart()))
                                .orElse(Start.COLD),
                        readers)
                : CompletableFuture.completedFuture(Start.COLD);
    }

    /** Returns one for a new start, which reads the store again or not at all. */
    SharedCount again(boolean reading) {
        return new SharedCount(results, readers, bytes, run, reading, leastKeptMillis);
    }

    /** Whether another composition has stored all of the count. May block. */
    boolean isLoaded() {
        return start.join().counted().isPresent();
    }

    @Override
    public List<CountedCluster.Known> known() {
        return way() == Way.USUAL ? start.join().known() : List.of();
    }

    @Override
    public Way way() {
        int further = run.role.lane() - RunRole.COMPOSITION.lane() - 1;
        return further >= 0 && further < Way.OTHERS.size() && !isLoaded() ? Way.OTHERS.get(further) : Way.USUAL;
    }

    @Override
    public long usualOrderWork() {
        return start.join().usualOrderWork();
    }

    @Override
    public void ordersTried(long usualOrderWork) {
        if (way() == Way.USUAL && usualOrderWork != usualOrderWork()) {
            var _ = inBackground(() -> results.storeUsualOrderWork(TaskProfile.outlineOf(task), usualOrderWork));
        }
    }

    @Override
    public void pollWhileCounting() {
        if (!reads || !run.shared.hasHeardOfCount() || !look.isDone() || isLoaded()) {
            return;
        }
        if (look.join().isPresent()) {
            throw new Overtaken();
        }
        if (workedMillis() >= nextLookMillis) {
            nextLookMillis = workedMillis() + LOOK_INTERVAL_MILLIS;
            look = CompletableFuture.supplyAsync(
                    () -> OptionalWork.attempt(WHAT, () -> results.counted(bytes)), readers);
        }
    }

    @Override
    public void unchanged(CountedCluster.Known cluster) {
        clusters.get().stream()
                .filter(stored -> stored.known().contains(cluster))
                .forEach(stored -> run.shared.take(stored.unchanged(cluster)));
    }

    @Override
    public void counted(Supplier<CountCopy> copy) {
        if (published == null && (workedMillis() >= leastKeptMillis || !known().isEmpty())) {
            CountCopy count = copy.get();
            published = inBackground(() -> publish(count));
        }
    }

    /** Returns which of the configurations that its composition has loaded were not counted for this task by another either. */
    Set<Integer> reusedAmong(Set<Integer> restored) {
        return start.join()
                .counted()
                .map(first -> Set.copyOf(Sets.intersection(restored, first.restored())))
                .orElse(restored);
    }

    /** Stores those of the task's final verdicts that single clusters decide. */
    void keepVerdicts(List<Verdict> verdicts) {
        CompletableFuture<Void> count = published;
        if (count != null && !verdicts.isEmpty()) {
            var _ = inBackground(() -> {
                count.join();
                clusters.get().forEach(stored -> stored.addVerdicts(verdicts));
            });
        }
    }

    private void publish(CountCopy count) {
        Map<List<Integer>, StoredLemmas> byConfigurations =
                Maps.uniqueIndex(clusters.get(), stored -> stored.key.configurations());
        for (CountedCluster counted : count.clusters()) {
            Optional.ofNullable(
                            byConfigurations.get(Lists.transform(counted.configurations(), KeptStates::configuration)))
                    .ifPresent(stored -> stored.add(counted));
        }
        if (count.whole() && task.claims().size() > 1 && !isLoaded()) {
            results.storeCounted(bytes, new Counted(count.restored()));
        }
    }

    private Start readStart() {
        // The note was stored last, so it is read first.
        Optional<Counted> counted = run.role.lane() > RunRole.COMPOSITION.lane() || run.shared.hasHeardOfCount()
                ? results.counted(bytes)
                : Optional.empty();
        List<CountedCluster.Known> known = clusters.get().stream()
                .flatMap(stored -> stored.known().stream())
                .toList();
        return new Start(
                counted, known, clusters.get().size() > 2 ? results.usualOrderWork(TaskProfile.outlineOf(task)) : 0);
    }

    private List<StoredLemmas> readClusters() {
        List<CompletableFuture<StoredLemmas>> all = ClusterKey.of(task).stream()
                .map(key -> CompletableFuture.supplyAsync(() -> new StoredLemmas(results, task, key), readers))
                .toList();
        return all.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<Void> inBackground(Runnable work) {
        return CompletableFuture.runAsync(() -> OptionalWork.run(WHAT, work), results::inBackground);
    }

    private long workedMillis() {
        return run.progress().cpuMillis();
    }
}
