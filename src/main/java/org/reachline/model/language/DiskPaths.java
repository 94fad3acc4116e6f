package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Works out on the disk which file an import means. */
final class DiskPaths {
    private DiskPaths() {}

    /** Returns the real folder beside which a file's imports lie. For a link to a file, that is the link's folder. */
    static Path folderOf(Path file) throws IOException {
        return requireNonNull(file.toAbsolutePath().getParent()).toRealPath();
    }

    /** Returns what all paths to one file have in common. A pipe has no real path. */
    static Path identityOf(Path file) throws IOException {
        return Files.isRegularFile(file) ? file.toRealPath() : file;
    }

    /** Returns an imported path, whose accents are composed, as the entries that it leads through spell it. */
    static Path asStored(Path folder, String imported) throws IOException {
        Path path = Path.of(imported);
        Path stored = path.isAbsolute() ? requireNonNull(path.getRoot()) : Path.of("");
        for (Path name : path) {
            stored = stored.resolve(entry(folder.resolve(stored), name));
        }
        return stored;
    }

    private static Path entry(Path folder, Path name) throws IOException {
        String text = name.toString();
        if (CharMatcher.ascii().matchesAllOf(text) || !Files.isDirectory(folder) || !Files.isReadable(folder)) {
            return name;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            List<Path> alike = entries.filter(entry ->
                            ImportPaths.composed(entry.getFileName().toString()).equals(text))
                    .sorted()
                    .toList();
            for (Path other : alike) {
                if (!Files.isSameFile(alike.getFirst(), other)) {
                    throw new IOException("it is ambiguous: " + folder + " has several entries called '" + text
                            + "', with composed and decomposed accents; keep one");
                }
            }
            return alike.isEmpty() ? name : alike.getFirst().getFileName();
        }
    }
}
