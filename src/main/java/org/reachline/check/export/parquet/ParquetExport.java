package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.reachline.check.export.ExportWatch;
import org.reachline.platform.concurrent.Parallel;
import org.reachline.states.numbered.IdRange;

/**
 * Writes some or all states of a graph into a folder, with their edges, a stretch at a time. Use once.
 *
 * <ul>
 *   <li>It keeps the stretches that an earlier export of the same graph has finished, once it has checked their files.
 *   <li>Its files get their places only when all of them are written.
 *   <li>Several processes may write different states into one folder. Whichever finds all stretches in their places adds the manifest.
 * </ul>
 */
public final class ParquetExport {
    /** Small enough that threads end together and little is lost with a process, and large enough for a good file. */
    public static final long STATES_OF_A_STRETCH = 1 << 21;

    /** A share of a smaller graph is still cut into this many stretches, for the threads' sake, unless they would be tiny. */
    private static final int LEAST_STRETCHES = 64;

    private static final int LEAST_STATES_OF_A_STRETCH = 1 << 16;

    /** The lock of whoever writes the files that all stretches have in common. It lies past every id. */
    private static final long COMMON_LOCK = Long.MAX_VALUE - 1;

    private final ExportFolder folder;
    private final StretchWriter writer;
    private final IdRange all;
    private final IdRange share;
    private final int threads;
    private final ExportWatch watch;

    /**
     * What an export has done.
     *
     * @param edges those that leave its own states
     * @param complete whether the folder now holds the whole graph
     */
    public record Written(long states, long edges, boolean complete) {}

    /** It writes the states of a {@code share}. */
    public ParquetExport(ExportFolder folder, StretchWriter writer, IdRange share, int threads, ExportWatch watch) {
        this.folder = folder;
        this.writer = writer;
        this.share = share;
        this.threads = threads;
        this.watch = watch;
        all = new IdRange(0, writer.states());
    }

    /** Fails if it would complete a graph with other {@code edges} than the check has counted, where it has. */
    public Written run(OptionalLong edges) throws IOException {
        try (FileChannel locks = folder.openLocks()) {
            checkArgument(
                    share.size() == 0 || locks.tryLock(share.first(), share.size(), false) != null,
                    "another export is writing these states into %s",
                    folder.path());
            Optional<ExportManifest> earlier = folder.manifest();
            if (earlier.isPresent() && isIntact(earlier.orElseThrow())) {
                folder.deleteUnfinished();
                return new Written(all.size(), earlier.orElseThrow().edges(), true);
            }
            checkArgument(
                    share.equals(all)
                            || Stream.concat(
                                            earlier.stream().map(ExportManifest::graph),
                                            folder.receipts().stream().map(StretchReceipt::graph))
                                    .allMatch(writer.graph()::equals),
                    "%s holds files of another graph; empty it, or choose another folder",
                    folder.path());
            List<StretchReceipt> own = writeShare();
            try (FileLock _ = locks.lock(COMMON_LOCK, 1, false)) {
                return new Written(
                        share.size(), edgesOf(own), folder.manifest().isPresent() || completeIfWhole(own, edges));
            }
        }
    }

    private boolean isIntact(ExportManifest manifest) {
        return manifest.version() == ExportManifest.VERSION
                && manifest.graph().equals(writer.graph())
                && !forEach(manifest.files(), folder::isPlaced).contains(false);
    }

    private List<StretchReceipt> writeShare() throws IOException {
        List<StretchReceipt> met = folder.receipts().stream()
                .filter(receipt -> share.equals(all) || share.overlaps(receipt.ids()))
                .toList();
        List<StretchReceipt> own = new ArrayList<>();
        Streams.forEachPair(met.stream(), forEach(met, this::canStay).stream(), (receipt, stays) -> {
            if (stays && (own.isEmpty() || !own.getLast().ids().overlaps(receipt.ids()))) {
                own.add(receipt);
            }
        });
        List<IdRange> missing = gaps(share, own).stream()
                .flatMap(gap -> gap
                        .split(Math.clamp(
                                share.size() / LEAST_STRETCHES, LEAST_STATES_OF_A_STRETCH, STATES_OF_A_STRETCH))
                        .stream())
                .toList();
        long left = missing.stream().mapToLong(IdRange::size).sum();
        folder.withdraw();
        SortedSet<Long> stale = new TreeSet<>(
                folder.placedIds().subSet(share.first(), share.equals(all) ? Long.MAX_VALUE : share.end()));
        met.forEach(receipt -> stale.add(receipt.ids().first()));
        own.forEach(receipt -> stale.remove(receipt.ids().first()));
        for (long firstId : stale) {
            folder.discard(firstId);
        }
        watch.begin(
                left, left == 0 ? 0 : Math.round((double) writer.estimateBytes() * left / all.size()), folder.path());
        own.addAll(forEach(missing, this::write));
        for (StretchReceipt receipt : own) {
            for (FileEntry file : receipt.files()) {
                folder.place(file.path());
            }
        }
        return own;
    }

    private boolean canStay(StretchReceipt receipt) throws IOException {
        boolean stays = isOfThisGraph(receipt) && share.contains(receipt.ids());
        for (FileEntry file : receipt.files()) {
            stays = stays && folder.isFinished(file);
        }
        return stays;
    }

    private boolean isOfThisGraph(StretchReceipt receipt) {
        return receipt.version() == ExportManifest.VERSION && receipt.graph().equals(writer.graph());
    }

    private StretchReceipt write(IdRange ids) throws IOException {
        try (ExportFolder.Draft states = folder.new Draft(ExportFolder.pathOf(ExportFolder.STATES, ids.first()));
                ExportFolder.Draft edges = folder.new Draft(ExportFolder.pathOf(ExportFolder.EDGES, ids.first()))) {
            StretchWriter.Content content = writer.write(ids, states.stream, edges.stream);
            StretchReceipt receipt = new StretchReceipt(
                    ExportManifest.VERSION,
                    writer.graph(),
                    ids,
                    states.finish(ids.size()),
                    edges.finish(content.edges()),
                    content.actions());
            folder.note(receipt);
            watch.advance(ids.size());
            return receipt;
        }
    }

    /** Writes the steps that are known, and the manifest if the folder holds all stretches. Returns whether it does. */
    private boolean completeIfWhole(List<StretchReceipt> own, OptionalLong expectedEdges) throws IOException {
        List<StretchReceipt> receipts =
                folder.receipts().stream().filter(this::isOfThisGraph).toList();
        List<FileEntry> files = new ArrayList<>();
        receipts.forEach(receipt -> files.addAll(receipt.files()));
        Set<FileEntry> unchecked = new HashSet<>(files);
        own.forEach(receipt -> receipt.files().forEach(unchecked::remove));
        try (ExportFolder.Draft steps = folder.new Draft(ExportFolder.STEPS)) {
            files.add(steps.finish(StepRows.write(
                    receipts.stream().flatMap(receipt -> receipt.actions().stream()), writer.graph(), steps.stream)));
        }
        folder.place(ExportFolder.STEPS);
        if (!gaps(all, receipts).isEmpty()
                || receipts.stream().mapToLong(receipt -> receipt.ids().size()).sum() != all.size()
                || folder.placedIds().size() != receipts.size()
                || forEach(List.copyOf(unchecked), folder::isPlaced).contains(false)) {
            return false;
        }
        long edges = edgesOf(receipts);
        checkState(
                expectedEdges.orElse(edges) == edges,
                "the graph has %s edges, but its check reported %s",
                edges,
                expectedEdges.orElse(0));
        folder.complete(new ExportManifest(
                ExportManifest.FORMAT, ExportManifest.VERSION, writer.graph(), all.size(), edges, files));
        folder.deleteUnfinished();
        return true;
    }

    /** Returns the ids of a range that none of some receipts has. Those are sorted, and lie within it. */
    private static List<IdRange> gaps(IdRange range, List<StretchReceipt> receipts) {
        List<IdRange> gaps = new ArrayList<>();
        long next = range.first();
        for (StretchReceipt receipt : receipts) {
            gaps.add(new IdRange(next, Math.max(next, receipt.ids().first())));
            next = Math.max(next, receipt.ids().end());
        }
        gaps.add(new IdRange(next, range.end()));
        gaps.removeIf(gap -> gap.size() == 0);
        return gaps;
    }

    private static long edgesOf(List<StretchReceipt> receipts) {
        return receipts.stream().mapToLong(receipt -> receipt.edges().rows()).sum();
    }

    private interface FileWork<T, R> {
        R on(T item) throws IOException;
    }

    private <T, R> List<R> forEach(List<T> items, FileWork<T, R> work) {
        return Parallel.map(items, threads, item -> {
            try {
                return work.on(item);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
