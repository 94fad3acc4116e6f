package org.reachline.catalog.disk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.reachline.catalog.protocol.Departure;
import org.reachline.catalog.protocol.Generations;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;

/**
 * A node's folder for the catalog: a {@link Copy} under the number of its generation, and the latest copies that were
 * set aside, each in a folder with a rising number. A crash at any point leaves the old copy or the new one. For one
 * thread at a time.
 */
public record CatalogFolder(Path folder) {
    private static final int MOST_SET_ASIDE = 20;
    private static final int DEPARTURE_VERSION = 1;

    /** What must succeed before a new generation, which is written by then, takes its place. */
    public interface Consent {
        void require() throws IOException;
    }

    /** Returns the copy of the latest generation, if this node has one. */
    public Optional<Copy> current() throws IOException {
        return copies().stream().findFirst();
    }

    /** Returns the generation of the current copy, or 0 without one. */
    public long generation() throws IOException {
        return current().map(Copy::generation).orElse(0L);
    }

    /** Starts a copy that has yet to be filled by a leader, in place of any earlier generation. */
    public void join(Roster roster) throws IOException {
        Copy copy = emptyCopy(roster.group());
        List<Copy> earlier = copies();
        copy.writeRoster(roster);
        supersede(earlier);
    }

    /** Returns a table for {@link #seed} to start from, where there is no copy. */
    public Table emptyTable() {
        return new Snapshots(folder).newTable();
    }

    /** Starts a generation with a table's contents, in place of any earlier generation. */
    public void seed(Roster roster, Table contents) throws IOException {
        seed(roster, contents, () -> {});
    }

    public void seed(Roster roster, Table contents, Consent consent) throws IOException {
        Copy copy = emptyCopy(roster.group());
        List<Copy> earlier = copies();
        Copy draft = new Copy(draftFolder());
        Folders.deleteIfExists(draft.folder());
        try (Closeable _ = () -> Folders.deleteIfExists(draft.folder())) {
            draft.snapshots().writeCopy(contents, roster.group().start());
            draft.writeRoster(roster);
            consent.require();
            Files.move(draft.folder(), copy.folder(), StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.sync(folder);
        supersede(earlier);
    }

    /** Returns the place for the files of another node's copy, while a recovery starts from them. */
    public Copy borrowed(long generation) {
        return new Copy(borrowedFolder().resolve(Long.toString(generation)));
    }

    public void deleteBorrowed() throws IOException {
        Folders.deleteIfExists(borrowedFolder());
    }

    /** Leaves this node without a copy. */
    public void setAside() throws IOException {
        setAside(copies());
    }

    /** Likewise, for a copy that holds nothing. It gets no number, so no recovery prefers it to an earlier generation. */
    public void setAsideAsEmpty() throws IOException {
        List<Copy> copies = copies();
        setAside(copies.subList(1, copies.size()));
        shelve(copies.getFirst(), Files.createTempDirectory(Files.createDirectories(asideFolder()), "empty-"));
    }

    /** Lists the copies that were set aside, from the latest. */
    public List<Copy> shelved() throws IOException {
        List<Copy> copies = new ArrayList<>();
        for (Path shelf : shelves()) {
            copies.addAll(copiesIn(shelf));
        }
        return copies;
    }

    /** Deletes any draft, and the earliest copies that were set aside. Only for a member that has caught up, and so needs none. */
    public void prune() throws IOException {
        Folders.deleteIfExists(draftFolder());
        deleteBorrowed();
        for (Path shelf : Iterables.skip(shelves(), MOST_SET_ASIDE)) {
            List<Copy> copies = copiesIn(shelf);
            if (copies.isEmpty() || !copies.getFirst().isUnique()) {
                Folders.deleteIfExists(shelf);
            }
        }
    }

    /** Notes that this node is no longer a member. */
    public void noteDeparture(Departure departure) throws IOException {
        ChecksummedFile.write(departureFile(), DEPARTURE_VERSION, body -> body.write(Cbor.write(departure)));
    }

    /** A note that is damaged counts as lost, as on a wiped disk. */
    public Optional<Departure> departure() throws IOException {
        try {
            return Optional.of(ChecksummedFile.read(
                    departureFile(), DEPARTURE_VERSION, (_, body) -> Cbor.read(body.readAllBytes(), Departure.class)));
        } catch (DamageException _) {
            return Optional.empty();
        }
    }

    public void forgetDeparture() throws IOException {
        Files.deleteIfExists(departureFile());
    }

    /** Keeps other users from all that is in this folder, whoever made it and with whatever mode. */
    public void makePrivate() throws IOException {
        if (Folders.exists(folder)) {
            Folders.makePrivate(folder);
        }
    }

    public Path asideFolder() {
        return folder.resolve("set-aside");
    }

    /** Holds a new generation until it is whole. */
    private Path draftFolder() {
        return folder.resolve("draft");
    }

    private Path borrowedFolder() {
        return folder.resolve("borrowed");
    }

    private Path departureFile() {
        return folder.resolve("departure");
    }

    private Copy emptyCopy(Group group) throws IOException {
        Copy copy = new Copy(folder.resolve(Long.toString(group.generation())));
        checkState(!copy.exists(), "%s already holds a catalog", copy.folder());
        if (!Folders.list(copy.folder()).isEmpty()) {
            setAside(List.of(copy));
        }
        return copy;
    }

    private void supersede(List<Copy> earlier) throws IOException {
        makePrivate();
        setAside(earlier);
    }

    /** Goes from the earliest, so that a crash brings no earlier generation back. */
    private void setAside(List<Copy> copies) throws IOException {
        for (Copy copy : copies.reversed()) {
            long number = numbersIn(asideFolder()).findFirst().orElse(0L) + 1;
            shelve(copy, Files.createDirectories(asideFolder().resolve(Long.toString(number))));
        }
    }

    private void shelve(Copy copy, Path shelf) throws IOException {
        DurableFiles.sync(asideFolder());
        Files.move(copy.folder(), shelf.resolve(copy.folder().getFileName()), StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(shelf);
        DurableFiles.sync(folder);
    }

    private List<Path> shelves() throws IOException {
        return numbersIn(asideFolder())
                .map(number -> asideFolder().resolve(number.toString()))
                .toList();
    }

    private List<Copy> copies() throws IOException {
        return copiesIn(folder);
    }

    /** Lists copies from the latest generation. */
    private static List<Copy> copiesIn(Path parent) throws IOException {
        List<Copy> copies = new ArrayList<>();
        for (long generation : numbersIn(parent)
                .sorted(Collections.reverseOrder(Generations::compare))
                .toList()) {
            Copy copy = new Copy(parent.resolve(Long.toString(generation)));
            if (copy.exists()) {
                copies.add(copy);
            }
        }
        return copies;
    }

    /** Lists the names that are numbers, from the highest. */
    private static Stream<Long> numbersIn(Path parent) throws IOException {
        return Folders.list(parent).stream()
                .map(path -> Longs.tryParse(path.getFileName().toString()))
                .filter(Objects::nonNull)
                .sorted(Comparator.reverseOrder());
    }
}
