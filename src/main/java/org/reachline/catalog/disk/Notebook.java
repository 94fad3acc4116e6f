package org.reachline.catalog.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Range;
import com.google.common.hash.Hashing;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.RunNote;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a member's {@link RunNote} in its machine's memory. The stored note is up to date or absent, so a member can always
 * do without one. Thread-safe, and never waits for a disk.
 */
public final class Notebook {
    private static final Logger LOG = LoggerFactory.getLogger(Notebook.class);
    private static final int VERSION = 1;

    /** One run's access to the note. It changes nothing once the next run has begun. */
    public interface Page {
        /** If this throws, an outdated note is left, and the run must tell nobody anything more. */
        void update(UnaryOperator<RunNote> change) throws IOException;
    }

    private final String name;
    private @Nullable MemoryFolder memory;
    private @Nullable RunNote note;
    private @Nullable RunNote stored;
    private long runs;
    private boolean hasWarned;

    /** Each folder has its own note, so a backup that is tried in another does not bar the original. */
    public Notebook(Optional<MemoryFolder> memory, String certificate, Peer member, Path folder) {
        this.memory = memory.orElse(null);
        name = Hashing.sha256()
                .hashString(
                        String.join(
                                "\n",
                                certificate,
                                member.name(),
                                member.host() + ":" + member.port(),
                                folder.toString()),
                        UTF_8)
                .toString();
    }

    /** Takes up the note of an earlier process. */
    public synchronized void load() {
        try {
            if (memory != null) {
                note = memory.read(name, VERSION)
                        .map(body -> Cbor.read(body, RunNote.class))
                        .orElse(null);
                stored = note;
            }
        } catch (IOException e) {
            LOG.warn("This node's note of its last run cannot be read: {}", e.toString());
        }
    }

    public synchronized Optional<RunNote> last() {
        return Optional.ofNullable(stored);
    }

    /** Tells whether a note was stored after a date of this machine's clock. It need not be loaded. */
    public synchronized boolean hasChangedSince(long millis) {
        return memory != null && memory.changedAtMillis(name) > millis;
    }

    /** Tells whether the note was updated less than some time ago. */
    public synchronized boolean isYoungerThan(Duration age) throws IOException {
        return stored != null
                && Range.closedOpen(0L, age.toSeconds()).contains(uptimeSeconds() - stored.uptimeSeconds());
    }

    /** Notes the floor of a run that is about to start. */
    public synchronized Page begin(GroupId group, Group members, long term, Position log) throws IOException {
        long run = ++runs;
        store(new RunNote(
                group,
                members,
                term,
                log,
                last().map(RunNote::tickets).orElse(List.of()),
                last().map(RunNote::committed)
                        .filter(write -> write.group().serial() <= group.serial())
                        .orElse(RunNote.Write.NONE),
                0));
        return change -> update(run, change);
    }

    /** Voids the tickets by which other members could bear the note out. Its run must be closed, and changes it no more. */
    public synchronized void ruleOutResumption() throws IOException {
        runs++;
        if (stored != null && !stored.tickets().isEmpty()) {
            store(stored.withoutTickets());
        }
    }

    /** Deletes the stored note. If that throws, this process keeps no more notes. */
    public synchronized void erase() throws IOException {
        stored = null;
        try {
            if (memory != null) {
                memory.delete(name);
            }
        } catch (IOException e) {
            memory = null;
            throw e;
        }
    }

    private synchronized void update(long run, UnaryOperator<RunNote> change) throws IOException {
        if (run == runs && note != null) {
            store(change.apply(note));
        }
    }

    private void store(RunNote next) throws IOException {
        note = next;
        if (memory == null) {
            return;
        }
        try {
            RunNote dated = next.at(uptimeSeconds());
            if (!dated.equals(stored)) {
                memory.write(name, VERSION, Cbor.write(dated));
                stored = dated;
            }
        } catch (IOException e) {
            if (!hasWarned) {
                hasWarned = true;
                LOG.warn(
                        "This member cannot note its run in memory. While that lasts, its restart counts as one of its machine: {}",
                        e.toString());
            }
            erase();
        }
    }

    /** Nobody sets this clock, and it runs on while the machine sleeps. */
    private static long uptimeSeconds() throws IOException {
        try (InputStream input = new FileInputStream("/proc/uptime")) {
            return Long.parseLong(new String(input.readAllBytes(), UTF_8).split("\\.", 2)[0]);
        }
    }
}
