package org.reachline.platform.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;

/**
 * Makes, lists and deletes folders that belong to this process. Unlike the tests of {@link Files}, these never take an I/O
 * error for a sign that something is absent.
 */
public final class Folders {
    private Folders() {}

    public static boolean exists(Path path) throws IOException {
        try {
            Files.readAttributes(path, BasicFileAttributes.class);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Makes a folder that only its owner can enter, unless it exists. Missing parents are made as usual. */
    public static Path createPrivate(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Files.createDirectories(folder);
            makePrivate(folder);
        }
        return folder;
    }

    /** Takes all rights to a file or folder from everybody but its owner. */
    public static void makePrivate(Path path) throws IOException {
        try {
            Set<PosixFilePermission> mode = Files.getPosixFilePermissions(path);
            if (mode.removeAll(PosixFilePermissions.fromString("---rwxrwx"))) {
                Files.setPosixFilePermissions(path, mode);
            }
        } catch (FileSystemException notAllowed) {
            // Some file systems have no modes, and only an owner may change them.
        }
    }

    /** Lists what a folder holds, which is nothing if it is absent. */
    public static List<Path> list(Path folder) throws IOException {
        try {
            return MoreFiles.listFiles(folder);
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    /** Deletes a folder with all that it holds. Symbolic links are not followed. */
    public static void deleteIfExists(Path folder) throws IOException {
        if (Files.exists(folder)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
