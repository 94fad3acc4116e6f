package org.reachline.catalog.disk;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.reachline.catalog.protocol.Group;
import org.reachline.store.Cbor;
import org.reachline.store.Folders;

/** The folder of a member's copy of one generation. The copy exists once its group file does. */
public record Copy(Path folder) {
    private static final int GROUP_VERSION = 1;

    public Snapshots snapshots() {
        return new Snapshots(folder.resolve("snapshots"));
    }

    /** Returns the folder for a snapshot that is still arriving. */
    public Path arriving() {
        return folder.resolve("arriving");
    }

    /** Deletes what is left of snapshots that never arrived whole, and of those that one was replacing. */
    public void clearArrivals() throws IOException {
        Folders.deleteIfExists(arriving());
        for (Path entry : MoreFiles.listFiles(folder)) {
            if (entry.getFileName().toString().startsWith("snapshots.tmp")) {
                Folders.deleteIfExists(entry);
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

    public Watermark readWatermark() throws IOException {
        return new Watermark(folder);
    }

    public Group readGroup() throws IOException {
        return ChecksummedFile.read(
                groupFile(), GROUP_VERSION, (_, body) -> Cbor.read(body.readAllBytes(), Group.class));
    }

    public void writeGroup(Group group) throws IOException {
        ChecksummedFile.write(groupFile(), GROUP_VERSION, body -> body.write(Cbor.write(group)));
    }

    boolean exists() {
        return Files.exists(groupFile());
    }

    private Path groupFile() {
        return folder.resolve("group");
    }
}
