package org.reachline.check.export;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.check.report.Wording;
import org.reachline.model.task.Progress;
import org.reachline.platform.failure.NoVerdictException;

/** Says how much room an export needs, refuses one that the disk cannot hold, and counts what has been written. Thread-safe. */
public final class ExportWatch {
    /** The size is a guess, so an export is refused only if the disk has less than this part of it. */
    private static final double LEAST_ROOM = 0.5;

    private final Consumer<String> notes;
    private final Disks disks;
    private final AtomicLong written = new AtomicLong();
    private volatile long total;

    public ExportWatch(Consumer<String> notes) {
        this(notes, place -> Files.getFileStore(place).getUsableSpace());
    }

    public ExportWatch(Consumer<String> notes, Disks disks) {
        this.notes = notes;
        this.disks = disks;
    }

    /** Tells how many bytes are free on the disk of a path. */
    public interface Disks {
        long roomAt(Path place) throws IOException;
    }

    public long roomAt(Path place) throws IOException {
        return disks.roomAt(place);
    }

    /** Hears that some states are to be written, in about so many bytes. {@code place} is on their disk, if they go to one as they are. */
    public void begin(long states, long bytes, @Nullable Path place) throws IOException {
        total = states;
        written.set(0);
        notes.accept("writing %s, which with their edges take about %s"
                .formatted(Wording.count(states, "state"), size(bytes)));
        long room = place == null ? Long.MAX_VALUE : roomAt(place);
        if (room < LEAST_ROOM * bytes) {
            throw new NoVerdictException(
                    NoVerdictException.Reason.DISK_FULL,
                    "the disk of %s has room for only %s".formatted(place, size(room)));
        }
    }

    public void note(String text) {
        notes.accept(text);
    }

    public void advance(long states) {
        written.addAndGet(states);
    }

    public Progress progress() {
        return Progress.ofStates(written.get(), Math.max(0, total - written.get()));
    }

    private static String size(long bytes) {
        return bytes >= 1e9
                ? String.format(Locale.ROOT, "%,.1f GB", bytes / 1e9)
                : bytes >= 1e6 ? Math.round(bytes / 1e6) + " MB" : Math.ceilDiv(bytes, 1000) + " kB";
    }
}
