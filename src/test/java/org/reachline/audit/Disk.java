package org.reachline.audit;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;

/** A node's folder, and the harm that can come to it. */
final class Disk {
    private static final int MOST_BYTES_SEARCHED = 1 << 20;
    private static final int NEARLY_FULL_FREE_BYTES = 100_000;

    private final Path data;
    private final Path filler;
    private final Path backup;

    Disk(Path root, Path backup) {
        this.data = root.resolve("data");
        this.filler = root.resolve("filler");
        this.backup = backup;
    }

    Path data() {
        return data;
    }

    void wipe() throws IOException {
        delete(data);
    }

    void backUp() throws IOException, InterruptedException {
        copy(data, backup);
    }

    void restore() throws IOException, InterruptedException {
        copy(backup, data);
    }

    /** Only for a file system of the node's own. */
    void fill() throws IOException, InterruptedException {
        Command.of("dd").attempt("if=/dev/zero", "of=" + filler, "bs=1M", "oflag=append", "conv=notrunc");
    }

    /** Fills the file system but for a little, so that small writes succeed and large ones do not. */
    void fillNearly() throws IOException, InterruptedException {
        fill();
        try (FileChannel channel = FileChannel.open(filler, StandardOpenOption.WRITE)) {
            channel.truncate(Math.max(0, channel.size() - NEARLY_FULL_FREE_BYTES));
        }
    }

    void free() throws IOException {
        Files.deleteIfExists(filler);
    }

    /** Flips a byte in about every second file, and returns how many it changed. */
    int flipBytes(boolean inCatalog, SplittableRandom random) throws IOException, InterruptedException {
        int flipped = 0;
        // Unlike Files.walk, find carries on past files that a running node deletes.
        for (String line : Command.of("find")
                .attempt(data, "-type", "f")
                .out()
                .lines()
                .sorted()
                .toList()) {
            Path file = Path.of(line);
            if ((inCatalog || !file.startsWith(data.resolve("catalog")))
                    && random.nextBoolean()
                    && flipByte(file, random)) {
                flipped++;
            }
        }
        return flipped;
    }

    /** Spares the zeros at the end, where a log has only reserved room. */
    private static boolean flipByte(Path file, SplittableRandom random) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(channel.size(), MOST_BYTES_SEARCHED));
            int used = channel.read(bytes, 0);
            while (used > 0 && bytes.get(used - 1) == 0) {
                used--;
            }
            if (used <= 0) {
                return false;
            }
            int position = random.nextInt(used);
            return channel.write(
                            ByteBuffer.wrap(
                                    new byte[] {(byte) (bytes.get(position) ^ (1 << random.nextInt(Byte.SIZE)))}),
                            position)
                    == 1;
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    private static void copy(Path from, Path to) throws IOException, InterruptedException {
        delete(to);
        Command.of("cp").run("-a", Files.createDirectories(from), to);
    }

    static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
