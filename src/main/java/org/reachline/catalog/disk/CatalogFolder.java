package org.reachline.catalog.disk;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.reachline.catalog.protocol.Reach;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/**
 * A node's folder for the catalog. It holds the newest list of members, the current {@link Copy}, and the copies that
 * were set aside, each on a shelf with a rising number. A crash at any point loses no copy. For one thread at a time.
 */
public record CatalogFolder(Path folder) {
    private static final int ROSTER_VERSION = 2;
    private static final int WITNESSED_VERSION = 1;
    private static final String WITNESSED = "witness";
    private static final int RESERVED_VERSION = 1;
    private static final String RESERVED = "reserved";
    private static final String RETIRED = "merged-";

    /** Earlier releases named a copy after its generation, so any number is a copy's name. */
    private static final String CURRENT = "1";

    /** Writes the files of a new copy. */
    public interface Filling {
        void fill(Copy draft) throws IOException;
    }

    /** How far this node has seen another node's catalog come, and the digest of the certificate under which that ran. */
    public record Witnessed(String certificate, Reach reach) {}

    /** Lists the copies that have not been set aside. Only an earlier release may have left more than one. */
    public List<Copy> current() throws IOException {
        return copiesIn(folder);
    }

    public List<Copy> shelved() throws IOException {
        List<Copy> copies = new ArrayList<>();
        for (Path shelf : numbered(asideFolder())) {
            copies.addAll(copiesIn(shelf));
        }
        return copies;
    }

    /** Makes a new current copy. The earlier one is set aside only once that is whole. */
    public Copy create(CopyLabel label, Filling filling) throws IOException {
        Copy draft = new Copy(folder.resolve("draft"));
        Copy copy = new Copy(folder.resolve(CURRENT));
        Folders.deleteIfExists(draft.folder());
        try (Closeable _ = () -> Folders.deleteIfExists(draft.folder())) {
            draft.writeLabel(label);
            makePrivate();
            filling.fill(draft);
            setAside();
            Folders.deleteIfExists(copy.folder());
            Files.move(draft.folder(), copy.folder(), StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.sync(folder);
        return copy;
    }

    /** Leaves this node without a current copy. */
    public void setAside() throws IOException {
        for (Copy copy : current()) {
            var _ = shelve(copy.folder(), copy.folder().getFileName().toString());
        }
    }

    /** Deletes a copy. It is first renamed, since a part of it would look like a damaged one. */
    public void delete(Copy copy) throws IOException {
        Path trash = folder.resolve("deleted");
        Folders.deleteIfExists(trash);
        takeOut(copy, trash);
        Folders.deleteIfExists(trash);
    }

    /** Moves a copy to where nothing reads it, and returns that place. */
    public Path retire(Copy copy, String name) throws IOException {
        Path place = Files.createDirectories(asideFolder()).resolve(RETIRED + name);
        takeOut(copy, place);
        return place;
    }

    /** Returns the places of the retired copies, by their names. */
    public Map<String, Path> retired() throws IOException {
        Map<String, Path> places = new TreeMap<>();
        for (Path place : Folders.list(asideFolder())) {
            String name = place.getFileName().toString();
            if (name.startsWith(RETIRED)) {
                places.put(name.substring(RETIRED.length()), place);
            }
        }
        return places;
    }

    /** Puts a retired copy back on a shelf, and returns that place. */
    public Path reopen(Path retired) throws IOException {
        return shelve(retired, CURRENT);
    }

    /** A list that is damaged counts as lost, as on a wiped disk. */
    public Optional<Roster> readRoster() throws IOException {
        return readNote(rosterFile(), ROSTER_VERSION, Roster.class);
    }

    public void writeRoster(Roster roster) throws IOException {
        writeNote(rosterFile(), ROSTER_VERSION, roster);
    }

    /** Returns the highest serial of a group that a founder has reserved here, or 0. */
    public long readReserved() throws IOException {
        return readNote(folder.resolve(RESERVED), RESERVED_VERSION, Long.class).orElse(0L);
    }

    public void writeReserved(long serial) throws IOException {
        writeNote(folder.resolve(RESERVED), RESERVED_VERSION, serial);
    }

    public Optional<Witnessed> readWitnessed() throws IOException {
        return readNote(folder.resolve(WITNESSED), WITNESSED_VERSION, Witnessed.class);
    }

    public void writeWitnessed(Witnessed seen) throws IOException {
        writeNote(folder.resolve(WITNESSED), WITNESSED_VERSION, seen);
    }

    private static <T> Optional<T> readNote(Path file, int version, Class<T> type) throws IOException {
        try {
            return Optional.of(ChecksummedFile.read(file, version, (_, body) -> Cbor.read(body.readAllBytes(), type)));
        } catch (DamageException | ReadFailure _) {
            return Optional.empty();
        }
    }

    private void writeNote(Path file, int version, Object note) throws IOException {
        ChecksummedFile.write(file, version, body -> body.write(Cbor.write(note)));
        makePrivate();
    }

    /** Keeps other users from all that is in this folder, whoever made it and with whatever mode. */
    public void makePrivate() throws IOException {
        if (Folders.exists(folder)) {
            Folders.makePrivate(folder);
        }
    }

    /** Their register lies beside this folder, so that no backup of it takes that along. */
    public Birthmarks marks() {
        return new Birthmarks(folder.resolveSibling(folder.getFileName() + "-marks"));
    }

    public Path asideFolder() {
        return folder.resolve("set-aside");
    }

    /** A shelf's number follows the clock, so that none is used twice. */
    private Path shelve(Path copy, String name) throws IOException {
        long highest = numbered(asideFolder()).stream()
                .mapToLong(CatalogFolder::numberOf)
                .max()
                .orElse(0);
        Path shelf = Files.createDirectories(
                asideFolder().resolve(Long.toString(Math.max(highest + 1, System.currentTimeMillis()))));
        DurableFiles.sync(asideFolder());
        Path place = Files.move(copy, shelf.resolve(name), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(shelf);
        DurableFiles.sync(requireNonNull(copy.getParent()));
        return place;
    }

    private void takeOut(Copy copy, Path place) throws IOException {
        Path parent = requireNonNull(copy.folder().getParent());
        Files.move(copy.folder(), place, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(parent);
        if (!parent.equals(folder) && Folders.list(parent).isEmpty()) {
            Files.delete(parent);
        }
    }

    private Path rosterFile() {
        return folder.resolve("members");
    }

    private static List<Copy> copiesIn(Path parent) throws IOException {
        List<Copy> copies = new ArrayList<>();
        for (Path entry : numbered(parent)) {
            Copy copy = new Copy(entry);
            if (copy.exists()) {
                copies.add(copy);
            }
        }
        return copies;
    }

    private static List<Path> numbered(Path parent) throws IOException {
        return Folders.list(parent).stream()
                .filter(path -> numberOf(path) >= 0)
                .sorted(Comparator.comparingLong(CatalogFolder::numberOf))
                .toList();
    }

    private static long numberOf(Path path) {
        return Objects.requireNonNullElse(Longs.tryParse(path.getFileName().toString()), -1L);
    }
}
