package org.reachline.catalog.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.reachline.catalog.protocol.Group;
import org.reachline.store.Cbor;

/** The folder of a member's copy of one generation. The copy exists once its group file does. */
public record Copy(Path folder) {
    public Snapshots snapshots() {
        return new Snapshots(folder.resolve("snapshots"));
    }

    /** Returns the folder for a snapshot that is still arriving. */
    public Path arriving() {
        return folder.resolve("arriving");
    }

    /** Returns the folder of Ratis's own files. */
    public Path log() {
        return folder.resolve("log");
    }

    public Watermark readWatermark() throws IOException {
        return new Watermark(folder);
    }

    public Group readGroup() throws IOException {
        return ChecksummedFile.read(groupFile(), body -> Cbor.read(body.readAllBytes(), Group.class));
    }

    public void writeGroup(Group group) throws IOException {
        ChecksummedFile.write(groupFile(), body -> body.write(Cbor.write(group)));
    }

    boolean exists() {
        return Files.exists(groupFile());
    }

    private Path groupFile() {
        return folder.resolve("group");
    }
}
