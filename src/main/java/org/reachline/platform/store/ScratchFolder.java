package org.reachline.platform.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.LoggerFactory;

/**
 * A temporary folder with a new name. It holds a file that marks it as one, and that its process keeps locked. So the next one that is made
 * beside it can tell what a killed process has left, and deletes that and nothing else.
 */
public final class ScratchFolder implements AutoCloseable {
    private static final String MARK = "reachline-scratch.lock";

    /** Those of this process. To open one's mark a second time would give up the lock on it. */
    private static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel mark;

    private ScratchFolder(Path path, FileChannel mark) {
        this.path = path;
        this.mark = mark;
    }

    public static ScratchFolder create(Path parent, String prefix) throws IOException {
        Path realParent = parent.toRealPath();
        Path path = Files.createTempDirectory(realParent, prefix);
        OPEN.add(path);
        FileChannel mark =
                FileChannel.open(path.resolve(MARK), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        try {
            var _ = mark.lock();
            // An empty mark has not been locked yet.
            mark.write(ByteBuffer.allocate(1));
            try (DirectoryStream<Path> others = Files.newDirectoryStream(realParent, prefix + "*")) {
                others.forEach(other -> deleteIfAbandoned(other, path));
            }
        } catch (IOException | DirectoryIteratorException _) {
            // Where files cannot be locked, no folder is taken for abandoned either.
        }
        return new ScratchFolder(path, mark);
    }

    public Path path() {
        return path;
    }

    @Override
    public void close() throws IOException {
        mark.close();
        try {
            Folders.deleteIfExists(path);
        } catch (IOException failure) {
            // Another process may be deleting it too.
            LoggerFactory.getLogger(ScratchFolder.class).debug("cannot delete {}", path, failure);
        }
        OPEN.remove(path);
    }

    private static void deleteIfAbandoned(Path folder, Path own) {
        if (OPEN.contains(folder) || Files.isSymbolicLink(folder) || !Files.isRegularFile(folder.resolve(MARK))) {
            return;
        }
        try (FileChannel mark =
                FileChannel.open(folder.resolve(MARK), StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            if (Files.getOwner(folder).equals(Files.getOwner(own)) && mark.size() > 0 && mark.tryLock() != null) {
                Folders.deleteIfExists(folder);
            }
        } catch (IOException | OverlappingFileLockException _) {
            // It is another user's, or is being deleted.
        }
    }
}
