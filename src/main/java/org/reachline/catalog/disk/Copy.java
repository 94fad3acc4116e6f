package org.reachline.catalog.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/** The folder of a member's copy of one generation. The copy exists once its group file does, and stays if that is lost. */
public record Copy(Path folder) {
    /** Version 1 holds only the members. */
    private static final int GROUP_VERSION = 2;

    /** Works out the roster of a copy that has stored only its members. */
    public interface Conversion {
        Roster of(Group members) throws IOException;
    }

    public long generation() {
        return Long.parseLong(folder.getFileName().toString());
    }

    public Snapshots snapshots() {
        return new Snapshots(folder.resolve("snapshots"));
    }

    public SpareSnapshot spareSnapshot() {
        return new SpareSnapshot(folder.resolve("spare-snapshot"), snapshots());
    }

    /** Returns the folder for a snapshot that is still arriving. */
    public Path arriving() {
        return folder.resolve("arriving");
    }

    /**
     * Deletes what is left of snapshots that never arrived whole, and of those that one has replaced. If the old
     * snapshot was moved away and the new one did not take its place, the old one comes back.
     */
    public void clearArrivals() throws IOException {
        Folders.deleteIfExists(arriving());
        for (Path entry : MoreFiles.listFiles(folder)) {
            if (entry.getFileName().toString().startsWith("snapshots.tmp")) {
                if (Folders.exists(snapshots().folder())) {
                    DurableFiles.sync(folder);
                    Folders.deleteIfExists(entry);
                } else {
                    Files.move(entry, snapshots().folder(), StandardCopyOption.ATOMIC_MOVE);
                }
            }
        }
    }

    /** Returns the space that is left on this copy's disk. */
    public long freeBytes() {
        return folder.toFile().getUsableSpace();
    }

    /** Returns the folder of Ratis's own files. */
    public Path log() {
        return folder.resolve("log");
    }

    /** Returns the folder in which files of the log are saved before damage is cut from them. */
    public Path damagedLog() {
        return folder.resolve("damaged-log");
    }

    public Watermark readWatermark() throws IOException {
        return new Watermark(this);
    }

    public Roster readRoster(Conversion conversion) throws IOException {
        return ChecksummedFile.read(
                groupFile(),
                GROUP_VERSION,
                (version, body) -> version == 1
                        ? conversion.of(Cbor.read(body.readAllBytes(), Group.class))
                        : Cbor.read(body.readAllBytes(), Roster.class));
    }

    public void writeRoster(Roster roster) throws IOException {
        ChecksummedFile.write(groupFile(), GROUP_VERSION, body -> body.write(Cbor.write(roster)));
    }

    /** Throws {@link DamageException} if the group file is missing or has changed. */
    public void verifyGroup() throws IOException {
        ChecksummedFile.verify(groupFile());
    }

    /** Notes that this copy holds writes that the catalog lacks, so that it is never deleted. */
    public void markUnique() throws IOException {
        DurableFiles.write(uniqueFile(), new byte[0]);
    }

    boolean isUnique() throws IOException {
        return Folders.exists(uniqueFile());
    }

    boolean exists() throws IOException {
        return Folders.exists(groupFile()) || Folders.exists(log());
    }

    private Path uniqueFile() {
        return folder.resolve("holds-lost-writes");
    }

    private Path groupFile() {
        return folder.resolve("group");
    }
}
