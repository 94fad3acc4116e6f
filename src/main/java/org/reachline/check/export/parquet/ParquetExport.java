package org.reachline.check.export.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.check.export.ExportWatch;
import org.reachline.platform.concurrent.Parallel;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.states.numbered.IdRange;

/**
 * Writes some or all states of a graph into a folder, with their edges, a stretch at a time. Use once.
 *
 * <ul>
 *   <li>It keeps the stretches that an earlier export of the same graph has finished, once it has checked their files.
 *   <li>Its files get their places only when all of them are written. An earlier export stays whole until then.
 *   <li>Several processes may write different states into one folder. Whichever finds all stretches in their places adds the manifest.
 * </ul>
 */
public final class ParquetExport {
    /** Small enough that threads end together and little is lost with a process, and large enough for a good file. */
    public static final long STATES_OF_A_STRETCH = 1 << 21;

    /** A share of a smaller graph is still cut into this many stretches, for the threads' sake, unless they would be tiny. */
    private static final int LEAST_STRETCHES = 64;

    private static final int LEAST_STATES_OF_A_STRETCH = 1 << 16;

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
        try (ExportLocks locks = ExportLocks.take(folder.lockFile(), share, share.equals(all))
                .orElseThrow(() ->
                        new IllegalArgumentException("another export is writing these states into " + folder.path()))) {
            try {
                return run(locks, edges);
            } catch (IllegalArgumentException | NoVerdictException refusal) {
                try (FileLock _ = locks.awaitTurn()) {
                    if (locks.leave() && folder.unfinishedFiles().equals(List.of(folder.lockFile()))) {
                        folder.emptyUnfinished();
                    }
                }
                throw refusal;
            }
        } finally {
            folder.deleteUnfinishedIfEmpty();
        }
    }

    private Written run(ExportLocks locks, OptionalLong edges) throws IOException {
        Optional<Written> before = wholeGraph();
        List<StretchReceipt> own = before.isPresent() ? List.of() : writeShare();
        try (FileLock _ = locks.awaitTurn()) {
            ExportOwnership.require(folder);
            // Another process may have completed the folder with what an earlier one had written of this share.
            Optional<Written> whole = before.isPresent() ? before : wholeGraph();
            Written written = whole.isPresent() ? whole.orElseThrow() : publish(own, edges);
            if (locks.leave() && written.complete()) {
                folder.emptyUnfinished();
            }
            return written;
        }
    }

    private Optional<Written> wholeGraph() throws IOException {
        Optional<ExportManifest> manifest = folder.manifest();
        return manifest.isPresent() && isIntact(manifest.orElseThrow())
                ? Optional.of(new Written(all.size(), manifest.orElseThrow().edges(), true))
                : Optional.empty();
    }

    private boolean isIntact(ExportManifest manifest) throws IOException {
        return manifest.version() == ExportManifest.VERSION
                && manifest.graph().equals(writer.graph())
                && manifest.states() == all.size()
                && manifest.states() == manifest.rowsOf(ExportFolder.STATES)
                && manifest.edges() == manifest.rowsOf(ExportFolder.EDGES)
                && manifest.files().size() == folder.placedFiles().size() + 1
                && !forEach(manifest.files(), folder::isPlaced).contains(false)
                && ExportFooter.of(folder.path().resolve(ExportFolder.STEPS))
                        .equals(Optional.of(new ExportFooter(manifest.rowsOf(ExportFolder.STEPS))));
    }

    /** Writes the drafts of the stretches that are missing, and returns the receipts of the whole share. */
    private List<StretchReceipt> writeShare() throws IOException {
        List<StretchReceipt> receipts = folder.receipts();
        checkArgument(
                share.equals(all)
                        || Stream.concat(
                                        folder.manifest().stream().map(ExportManifest::graph),
                                        receipts.stream().map(StretchReceipt::graph))
                                .allMatch(writer.graph()::equals),
                "%s holds files of another graph; empty it, or choose another folder",
                folder.path());
        List<StretchReceipt> own = new ArrayList<>();
        Streams.forEachPair(receipts.stream(), forEach(receipts, this::canStay).stream(), (receipt, stays) -> {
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
        long bytes = left == 0 ? 0 : Math.round(bytesPerState(own) * left);
        if (2 * bytes > watch.roomAt(folder.path()) && !staleIds(own).isEmpty()) {
            watch.note(
                    "the earlier export stays until this one is whole; delete it first if the disk cannot hold both");
        }
        watch.begin(left, bytes, folder.path());
        own.addAll(forEach(missing, this::write));
        return own;
    }

    /** Once half of the share is written, its files tell more than a sample does. */
    private double bytesPerState(List<StretchReceipt> own) {
        long states = own.stream().mapToLong(receipt -> receipt.ids().size()).sum();
        long bytes = own.stream()
                .mapToLong(receipt -> receipt.states().bytes()
                        + receipt.edges().bytes()
                        + receipt.steps().bytes())
                .sum();
        return states > share.size() / 2 ? (double) bytes / states : (double) writer.estimateBytes() / all.size();
    }

    private Written publish(List<StretchReceipt> own, OptionalLong edges) throws IOException {
        try (ExportFolder.Draft draft = folder.new Draft(ExportFolder.STEPS)) {
            List<StretchReceipt> receipts = new ArrayList<>(own);
            for (StretchReceipt receipt : folder.receipts()) {
                if (isOfThisGraph(receipt) && !isOwn(receipt.ids().first()) && hasSteps(receipt)) {
                    receipts.add(receipt);
                }
            }
            receipts.sort(Comparator.comparingLong(receipt -> receipt.ids().first()));
            List<Path> lists = Lists.transform(
                    receipts, receipt -> folder.draftOf(receipt.steps().path()));
            FileEntry steps = draft.finish(StepRows.write(lists, writer.graph(), draft.stream, folder.path()));
            discardAllBut(own);
            for (StretchReceipt receipt : own) {
                for (FileEntry file : receipt.files()) {
                    folder.place(file.path());
                }
            }
            folder.place(ExportFolder.STEPS);
            return new Written(share.size(), edgesOf(own), completeIfWhole(receipts, steps, edges));
        }
    }

    private void discardAllBut(List<StretchReceipt> own) throws IOException {
        folder.withdraw();
        for (long firstId : staleIds(own)) {
            folder.discard(firstId);
        }
    }

    private Set<Long> staleIds(List<StretchReceipt> own) throws IOException {
        Set<Long> stale = folder.allIds();
        stale.removeIf(firstId -> !isOwn(firstId));
        own.forEach(receipt -> stale.remove(receipt.ids().first()));
        return stale;
    }

    /** Whether this process alone may touch the stretch that begins with an id. */
    private boolean isOwn(long firstId) {
        return share.equals(all) || (firstId >= share.first() && firstId < share.end());
    }

    private boolean canStay(StretchReceipt receipt) throws IOException {
        boolean stays = isOfThisGraph(receipt) && share.contains(receipt.ids()) && hasSteps(receipt);
        for (FileEntry file : receipt.files()) {
            stays = stays && folder.isFinished(file);
        }
        return stays;
    }

    private boolean hasSteps(StretchReceipt receipt) throws IOException {
        return receipt.steps().describes(folder.draftOf(receipt.steps().path()));
    }

    private boolean isOfThisGraph(StretchReceipt receipt) {
        return receipt.graph().equals(writer.graph());
    }

    private StretchReceipt write(IdRange ids) throws IOException {
        try (ExportFolder.Draft states = folder.new Draft(ExportFolder.pathOf(ExportFolder.STATES, ids.first()));
                ExportFolder.Draft edges = folder.new Draft(ExportFolder.pathOf(ExportFolder.EDGES, ids.first()));
                ExportFolder.Draft steps = folder.new Draft(ExportFolder.stepListOf(ids.first()))) {
            long edgeCount = writer.write(ids, states.stream, edges.stream, steps.stream);
            StretchReceipt receipt = new StretchReceipt(
                    StretchReceipt.VERSION,
                    writer.graph(),
                    ids,
                    states.finish(ids.size()),
                    edges.finish(edgeCount),
                    steps.finish(0));
            folder.note(receipt);
            watch.advance(ids.size());
            return receipt;
        }
    }

    /** Writes the manifest if all stretches are in their places. Returns whether they are. */
    private boolean completeIfWhole(List<StretchReceipt> receipts, FileEntry steps, OptionalLong expectedEdges)
            throws IOException {
        List<FileEntry> files = Stream.concat(
                        receipts.stream().flatMap(receipt -> receipt.files().stream()), Stream.of(steps))
                .toList();
        List<FileEntry> unchecked = receipts.stream()
                .filter(receipt -> !isOwn(receipt.ids().first()))
                .flatMap(receipt -> receipt.files().stream())
                .toList();
        if (!gaps(all, receipts).isEmpty()
                || receipts.stream().mapToLong(receipt -> receipt.ids().size()).sum() != all.size()
                || folder.placedIds().size() != receipts.size()
                || forEach(receipts, this::hasSteps).contains(false)
                || forEach(unchecked, folder::isPlaced).contains(false)) {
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
