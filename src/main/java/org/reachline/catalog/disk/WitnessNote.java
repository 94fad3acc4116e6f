package org.reachline.catalog.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Reach;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/**
 * How far the catalog's log goes, as a witness of a {@link org.reachline.catalog.protocol.RestartPermit} stores it. The file is named like one of
 * the {@link Birthmarks}, so a node with a backup of it is no witness. For one thread.
 */
public record WitnessNote(CatalogFolder catalog) {
    private static final int VERSION = 1;

    /** The {@code serial} is the highest that a founding without a member has reserved. */
    record Note(long permit, Reach reach, long serial) {
        Note joinedWith(Note other) {
            return new Note(permit, other.reach.isBeyond(reach) ? other.reach : reach, Math.max(serial, other.serial));
        }
    }

    /** Tells whether this node has ever been enrolled. For any thread. */
    public boolean exists() {
        return Files.isDirectory(folder());
    }

    /** Makes this node a witness of a new permit, and of no other. */
    public void enrol(long permit, Reach reach) throws IOException {
        write(new Note(permit, reach, 0));
    }

    /** Raises the note to a reach, and returns the furthest so far. Throws unless this node has been the permit's witness all along. */
    public Reach attest(long permit, Reach reach) throws IOException {
        Note known = noteOf(permit);
        if (!reach.isBeyond(known.reach())) {
            return known.reach();
        }
        write(new Note(permit, reach, known.serial()));
        return reach;
    }

    /** Stores and returns a serial that is a whole {@link GroupId#LEAP} beyond one that the founder has seen, and beyond all reserved before. */
    public long reserve(long permit, long seen) throws IOException {
        Note known = noteOf(permit);
        long serial = Math.max(seen, known.serial()) + GroupId.LEAP;
        write(new Note(permit, known.reach(), serial));
        return serial;
    }

    private Note noteOf(long permit) throws IOException {
        Note furthest = null;
        // A crash in the middle of a write leaves two files.
        for (Path file : Folders.list(folder())) {
            if (file.endsWith(Birthmarks.rightName(file))) {
                Note note =
                        ChecksummedFile.read(file, VERSION, (_, body) -> Cbor.read(body.readAllBytes(), Note.class));
                if (note.permit() == permit) {
                    furthest = furthest == null ? note : furthest.joinedWith(note);
                }
            }
        }
        if (furthest == null) {
            throw new IOException("this node is no witness of the catalog, or has lost its note");
        }
        return furthest;
    }

    private void write(Note note) throws IOException {
        Path draft = Files.createDirectories(folder()).resolve("draft");
        catalog.makePrivate();
        List<Path> earlier = Folders.list(folder());
        ChecksummedFile.write(draft, VERSION, body -> body.write(Cbor.write(note)));
        Path file =
                Files.move(draft, draft.resolveSibling(Birthmarks.rightName(draft)), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(folder());
        for (Path outdated : earlier) {
            if (!outdated.equals(file)) {
                Files.deleteIfExists(outdated);
            }
        }
    }

    private Path folder() {
        return catalog.folder().resolve("attested");
    }
}
