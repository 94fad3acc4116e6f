package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Changes;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.disk.CopyLabel;
import org.reachline.catalog.disk.Table;
import org.reachline.catalog.protocol.Edition;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.protocol.GroupId;
import org.reachline.catalog.protocol.Lineage;
import org.reachline.catalog.protocol.Position;
import org.reachline.catalog.protocol.Roster;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.store.Checksum;
import org.reachline.platform.store.Folders;

/** Finds and damages the files of a member's copy. */
final class CopyFiles {
    private CopyFiles() {}

    /** Returns the first file with this in its path. */
    static Path named(TestGroup group, String member, String part) {
        return first(
                group,
                member,
                file -> group.folder(member).relativize(file).toString().contains(part));
    }

    /** Returns the file of the log that holds a text. */
    static Path holding(TestGroup group, String member, String text) {
        return first(group, member, file -> isLogWith(file, text));
    }

    static boolean allLogsHold(TestGroup group, String text) throws IOException {
        for (String member : group.names) {
            if (group.files(member).stream().noneMatch(file -> isLogWith(file, text))) {
                return false;
            }
        }
        return true;
    }

    /** Changes a byte of a text in the log, in place, so that the member may be running. */
    static void damage(TestGroup group, String member, String text) throws IOException {
        Path file = holding(group, member, text);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(UTF_8.encode("?"), offset(file, text));
        }
    }

    /** Labels a stopped member's copy as the releases did that stored only the members, and no list beside it. */
    static void keepOnlyTheMembers(TestGroup group, String member) throws IOException {
        Copy copy = new CatalogFolder(group.folder(member)).current().getFirst();
        Roster roster = new CatalogFolder(group.folder(member))
                .readRoster()
                .orElse(copy.readLabel(TestGroup.listing(group.peers())).roster());
        // A recovery's generation was about its second.
        long generation = roster.recoveredUpTo() == 0
                ? 1
                : Math.max(roster.edition().number(), System.currentTimeMillis()) / 1000 + 1000;
        byte[] content = Bytes.concat(
                Ints.toByteArray(1),
                Cbor.write(Map.of(
                        "generation", generation, "members", roster.group().members())));
        Files.write(copy.folder().resolve("group"), Bytes.concat(content, Ints.toByteArray(Checksum.of(content))));
        Files.deleteIfExists(group.folder(member).resolve("members"));
        Folders.deleteIfExists(aside(group, member));
    }

    /** Returns the list that a recovery by a release up to 0.6.0 made. It was ordered by its date, and had no id. */
    static Roster recoveredByEarlierRelease(Group members, Instant date) {
        return new Roster(new Edition(date.toEpochMilli(), 0), members, 0, 1, Set.of(), Set.of(), Lineage.FIRST);
    }

    /** Gives a stopped node the copy of a catalog with some values that has run under a certificate. */
    static void plant(TestGroup group, String node, Roster roster, Map<String, byte[]> values) throws IOException {
        new CatalogFolder(group.folder(node))
                .create(new CopyLabel(new GroupId(roster.edition().number(), 1), roster), draft -> {
                    Table table = draft.snapshots().newTable(new Position(1, 9), 0);
                    table.apply(Changes.encode(values, Set.of()), 1);
                    draft.snapshots().write(table);
                });
    }

    static Path aside(TestGroup group, String member) {
        return new CatalogFolder(group.folder(member)).asideFolder();
    }

    private static Path first(TestGroup group, String member, Predicate<Path> wanted) {
        try {
            return group.files(member).stream().filter(wanted).findFirst().orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean isLogWith(Path file, String text) {
        return file.toString().contains("/current/log_") && offset(file, text) >= 0;
    }

    private static int offset(Path file, String text) {
        try {
            return Bytes.indexOf(Files.readAllBytes(file), text.getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
