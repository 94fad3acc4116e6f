package org.reachline.catalog.disk;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.reachline.platform.store.Checksum;
import org.reachline.platform.store.DurableFiles;

/**
 * The files that hold a table's values, many in each. A file is synced when it is written and never changes, so one
 * snapshot after another can share it. Thread-safe.
 */
record ValueFiles(Path folder) {
    /** How much is gathered for one file. */
    static final int FILE_BYTES = 16 << 20;

    private static final int VERSION = 1;

    /** Files move between members with snapshots, so their numbers are drawn and not counted. */
    private static final SecureRandom NUMBERS = new SecureRandom();

    /** Writes a new file, and returns where each value lies. */
    List<Value.InFile> write(List<byte[]> values) throws IOException {
        long number = NUMBERS.nextLong();
        List<Value.InFile> places = new ArrayList<>();
        ChecksummedFile.write(path(number), VERSION, body -> {
            for (byte[] value : values) {
                places.add(new Value.InFile(number, body.size(), value.length, Checksum.of(value)));
                body.write(value);
            }
        });
        return places;
    }

    /** Throws {@link DamageException} unless the bytes are those that were written. */
    byte[] read(Value.InFile place) throws IOException {
        Path path = path(place.file());
        byte[] bytes = new byte[place.length()];
        try (var file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(place.offset());
            file.readFully(bytes);
        } catch (IOException e) {
            boolean lost = e instanceof EOFException || Files.notExists(path);
            throw lost ? new DamageException(path + " is missing or cut short", e) : e;
        }
        if (Checksum.of(bytes) != place.checksum()) {
            throw new DamageException("a value in " + path + " does not match its checksum");
        }
        return bytes;
    }

    /** Gives a file of another folder a name in this one too. The name is durable once the folder is synced. */
    void link(ValueFiles other, long number) throws IOException {
        link(other.path(number), path(number));
    }

    /** Copies where the file system has no links. */
    static void link(Path existing, Path name) throws IOException {
        Files.createDirectories(requireNonNull(name.getParent()));
        try {
            Files.createLink(name, existing);
        } catch (FileSystemException | UnsupportedOperationException noLinks) {
            DurableFiles.write(name, output -> Files.copy(existing, output));
        }
    }

    Path path(long number) {
        return folder.resolve(HexFormat.of().toHexDigits(number) + ".values");
    }
}
