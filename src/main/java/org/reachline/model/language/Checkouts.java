package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The folders of two versions of one project, as far as the paths of their models tell. Either may lie within the other.
 * All paths are real ones.
 */
public record Checkouts(Path own, Path other) {
    /** Leaves out the subfolders that both paths end in, so {@code new/plc/main.tnces} and {@code old/plc/main.tnces} give {@code new} and {@code old}. */
    static Checkouts of(Path model, Path otherModel) {
        Path own = real(model.toAbsolutePath().resolveSibling("."));
        Path other = real(otherModel.toAbsolutePath().resolveSibling("."));
        while (own.getFileName() != null && requireNonNull(own.getFileName()).equals(other.getFileName())) {
            own = requireNonNull(own.getParent());
            other = requireNonNull(other.getParent());
        }
        return new Checkouts(own, other);
    }

    /** What does not exist is reported when it is read. */
    static Path real(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException _) {
            return path.toAbsolutePath().normalize();
        }
    }

    /** Whether the other is the innermost of the two that holds a path. */
    boolean isOthers(Path path) {
        return path.startsWith(other) && !(path.startsWith(own) && own.startsWith(other));
    }

    /** Returns the folder in the same position here, for one that lies in the other checkout or beside it. */
    Optional<Path> ownCopyOf(Path folder) {
        Path copy = own.resolve(other.relativize(folder)).normalize();
        boolean isBeside = !other.startsWith(folder) && isNearer(folder, other, own) && isNearer(copy, own, other);
        return Optional.of(copy).filter(_ -> (isOthers(folder) || isBeside) && Files.isDirectory(copy));
    }

    private static boolean isNearer(Path path, Path near, Path far) {
        return sharedFolders(path, near) > sharedFolders(path, far);
    }

    private static long sharedFolders(Path one, Path other) {
        return Streams.zip(Streams.stream(one), Streams.stream(other), Path::equals)
                .takeWhile(same -> same)
                .count();
    }
}
