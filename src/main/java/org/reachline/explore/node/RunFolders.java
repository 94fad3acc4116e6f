package org.reachline.explore.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.platform.store.Checksum;
import org.reachline.platform.store.DurableFiles;
import org.reachline.platform.store.Folders;
import org.reachline.platform.transport.Transport;
import org.slf4j.LoggerFactory;

/**
 * The files of runs on this node's disk, a folder for each run. Thread-safe; calls block.
 *
 * <p>A file is a format version, a CRC-32C of its run, name and content, and the content.
 */
final class RunFolders {
    private static final int VERSION = 4;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final long FULL_BELOW_BYTES = 16 << 20;
    private static final Pattern NAME = Pattern.compile("[\\w-]{1,200}");
    private static final Set<StandardOpenOption> FOR_WRITING =
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private final Path root;
    private final DiskQuota quota;

    /** Files whose sync has failed. A second sync would report success without writing them. */
    private final Set<Path> unsynced = ConcurrentHashMap.newKeySet();

    RunFolders(Path root) {
        this.root = root;
        quota = new DiskQuota(root.toFile()::getUsableSpace);
    }

    Path folderOf(String run) {
        return root.resolve(checked(run));
    }

    private Path pathOf(String run, String name) {
        return folderOf(run).resolve(checked(name));
    }

    private static String checked(String name) {
        checkArgument(NAME.matcher(name).matches(), "not the name of a run or a file: %s", name);
        return name;
    }

    /** Writes a file without syncing it. A copy that is already there stays readable throughout. */
    void write(String run, String name, byte[] content) {
        ByteBuffer[] parts = {
            ByteBuffer.allocate(HEADER_BYTES)
                    .putInt(VERSION)
                    .putInt(checksum(run, name, content))
                    .flip(),
            ByteBuffer.wrap(content)
        };
        try {
            Folders.createPrivate(root);
            quota.take(Folders.createPrivate(folderOf(run)), content.length);
            // Writing the same bytes over a file, unlike truncating it first, cannot harm a synced copy.
            try (FileChannel file = FileChannel.open(pathOf(run, name), FOR_WRITING, OWNER_ONLY)) {
                while (parts[0].hasRemaining() || parts[1].hasRemaining()) {
                    file.write(parts);
                }
                file.truncate(file.position());
            }
        } catch (IOException e) {
            throw failure(e);
        }
    }

    void sync(String run, String name) {
        Path file = pathOf(run, name);
        try {
            if (unsynced.contains(file)) {
                DurableFiles.write(file, Files.readAllBytes(file));
                if (read(run, name).isEmpty()) {
                    throw new IOException(file + " did not reach the disk");
                }
                unsynced.remove(file);
            }
            for (Path path : List.of(file, folderOf(run), root)) {
                DurableFiles.sync(path);
            }
        } catch (IOException e) {
            unsynced.add(file);
            throw failure(e);
        }
    }

    /** Java tells the cause only in words, so the room that is left decides whether the disk is full. */
    private RuntimeException failure(IOException cause) {
        return Files.isDirectory(root) && root.toFile().getUsableSpace() < FULL_BELOW_BYTES
                ? new NoVerdictException(NoVerdictException.Reason.DISK_FULL, "the disk is full: " + cause.getMessage())
                : new UncheckedIOException(cause);
    }

    /** Returns nothing if the file is missing or damaged. Throws {@link UncheckedIOException} if it cannot tell. */
    Optional<byte[]> read(String run, String name) {
        try (FileChannel file = FileChannel.open(pathOf(run, name))) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            ByteBuffer content =
                    ByteBuffer.allocate(Math.clamp(file.size() - HEADER_BYTES, 0, Transport.MAX_PAYLOAD_BYTES));
            ByteBuffer[] parts = {header, content};
            long read;
            do {
                read = file.read(parts);
            } while (read > 0 && content.hasRemaining());
            if (header.getInt(0) != VERSION || header.getInt(Integer.BYTES) != checksum(run, name, content.array())) {
                return Optional.empty();
            }
            return Optional.of(content.array());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int checksum(String run, String name, byte[] content) {
        return Checksum.of((run + "/" + name).getBytes(StandardCharsets.UTF_8), content);
    }

    void delete(String run, String name) {
        try {
            Files.deleteIfExists(pathOf(run, name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Set<String> names(String run) {
        return namesIn(folderOf(run), Files::isRegularFile);
    }

    void deleteAll(String run, Predicate<String> garbage) {
        names(run).stream().filter(garbage).forEach(name -> delete(run, name));
    }

    /** Returns the numbers of the files that are named by a prefix and a number. */
    BitSet numbers(String run, String prefix) {
        BitSet numbers = new BitSet();
        namesIn(folderOf(run), _ -> true).stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> Ints.tryParse(name.substring(prefix.length())))
                .filter(number -> number != null && number >= 0)
                .forEach(numbers::set);
        return numbers;
    }

    /** Throws {@link UncheckedIOException} if they cannot be listed. */
    Set<String> runs() {
        return namesIn(root, folder -> Files.isDirectory(folder) && isRun(folder));
    }

    /** A node deletes the runs that nobody needs, so a folder of the user's must not pass for one. A killed writer leaves empty files. */
    private static boolean isRun(Path folder) {
        boolean empty = true;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                if (Files.isRegularFile(file) && hasHeader(file)) {
                    return true;
                }
                empty &= !Files.isDirectory(file) && file.toFile().length() == 0;
            }
            return empty;
        } catch (NoSuchFileException | AccessDeniedException _) {
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean hasHeader(Path file) throws IOException {
        try (DataInputStream content = new DataInputStream(Files.newInputStream(file))) {
            int version = content.readInt();
            return version > 0
                    && version <= VERSION
                    && NAME.matcher(String.valueOf(file.getFileName())).matches();
        } catch (NoSuchFileException | EOFException _) {
            return false;
        }
    }

    private static Set<String> namesIn(Path folder, Predicate<Path> wanted) {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.filter(wanted)
                    .map(path -> path.getFileName().toString())
                    .filter(NAME.asMatchPredicate())
                    .collect(Collectors.toSet());
        } catch (NoSuchFileException _) {
            return Set.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Deletes a run's folder. What cannot be deleted now is listed again by {@link #runs}. */
    void discard(String run) {
        quota.forget(folderOf(run));
        unsynced.removeIf(file -> file.startsWith(folderOf(run)));
        try {
            Folders.deleteIfExists(folderOf(run));
        } catch (IOException e) {
            LoggerFactory.getLogger(RunFolders.class).debug("cannot delete the files of {}", run, e);
        }
    }
}
