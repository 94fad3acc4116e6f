package org.reachline.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Predicate;
import org.reachline.catalog.disk.CatalogFolder;
import org.reachline.catalog.disk.Copy;
import org.reachline.catalog.protocol.Group;
import org.reachline.catalog.raft.StoredRoster;
import org.reachline.platform.store.Cbor;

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
        return first(group, member, file -> file.toString().contains("/current/log_") && offset(file, text) >= 0);
    }

    /** Changes a byte of a text in the log, in place, so that the member may be running. */
    static void damage(TestGroup group, String member, String text) throws IOException {
        Path file = holding(group, member, text);
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.write(UTF_8.encode("?"), offset(file, text));
        }
    }

    /** Makes a stopped member's copy as the releases wrote it that stored only the members. */
    static void keepOnlyTheMembers(TestGroup group, String member) throws IOException {
        Copy copy = new CatalogFolder(group.folder(member)).current().orElseThrow();
        Group members =
                StoredRoster.read(copy, TestGroup.listing(group.peers())).group();
        byte[] content = Bytes.concat(Ints.toByteArray(1), Cbor.write(members));
        Files.write(
                copy.folder().resolve("group"),
                Bytes.concat(
                        content,
                        Ints.toByteArray(Hashing.crc32c().hashBytes(content).asInt())));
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

    private static int offset(Path file, String text) {
        try {
            return Bytes.indexOf(Files.readAllBytes(file), text.getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
