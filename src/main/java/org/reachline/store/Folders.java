package org.reachline.store;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Deletes folders that belong to this process. */
public final class Folders {
    private Folders() {}

    /** Deletes a folder with all that it holds. Symbolic links are not followed. */
    public static void deleteIfExists(Path folder) throws IOException {
        if (Files.exists(folder)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }
}
