package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The folders of two versions of one project, as far as the paths of their models tell. Either may lie within the other.
 * Both paths are real ones.
 */
public record Checkouts(Path own, Path other) {
    /**
     * Leaves out the subfolders that both paths end in, so {@code new/plc/main.tnces} and {@code old/plc/main.tnces} give {@code new} and {@code old}.
     * If those subfolders are links, the checkouts are where the libraries are.
     */
    static Checkouts of(Path model, Path otherModel, List<Path> libraries) {
        Checkouts real = new Checkouts(folderOf(model), folderOf(otherModel)).widened();
        Checkouts spelled = new Checkouts(spelledFolderOf(model), spelledFolderOf(otherModel)).widened();
        Checkouts given = new Checkouts(real(spelled.own), real(spelled.other)).widened();
        return libraries.stream().anyMatch(library -> given.holds(library) && !real.holds(library)) ? given : real;
    }

    static Path folderOf(Path model) {
        return real(model.toAbsolutePath().resolveSibling("."));
    }

    private static Path spelledFolderOf(Path model) {
        return spellings(model.toAbsolutePath().resolveSibling(".")).getFirst();
    }

    private Checkouts widened() {
        return own.getFileName() != null && requireNonNull(own.getFileName()).equals(other.getFileName())
                ? new Checkouts(requireNonNull(own.getParent()), requireNonNull(other.getParent())).widened()
                : this;
    }

    /** What does not exist is reported when it is read. */
    static Path real(Path path) {
        try {
            return path.toRealPath();
        } catch (IOException _) {
            return path.toAbsolutePath().normalize();
        }
    }

    /** Returns the absolute paths of a folder, from that with no link resolved to the real one. */
    static List<Path> spellings(Path folder) {
        Path whole = folder.toAbsolutePath();
        Path real = real(whole);
        return upFrom(whole).toList().reversed().stream()
                .map(start -> real(start)
                        .resolve(
                                start.equals(whole)
                                        ? Path.of("")
                                        : whole.subpath(start.getNameCount(), whole.getNameCount()))
                        .normalize())
                .filter(spelling -> real(spelling).equals(real))
                .distinct()
                .toList();
    }

    private static Stream<Path> upFrom(Path folder) {
        return Stream.iterate(folder, path -> path != null, Path::getParent);
    }

    boolean areApart() {
        return !own.equals(other);
    }

    private boolean holds(Path library) {
        return areApart() && spellings(library).stream().anyMatch(this::isInEither);
    }

    private boolean isInEither(Path path) {
        return path.startsWith(own) || path.startsWith(other);
    }

    /** Returns where a library stands. A link in a checkout stands there, wherever it leads. */
    Path positionOf(Path library) {
        List<Path> spellings = spellings(library);
        return spellings.stream()
                .filter(this::isInEither)
                .findFirst()
                .orElseGet(() -> spellings.stream()
                        .max(Comparator.comparingInt(
                                path -> Math.max(sharedFolders(path, own), sharedFolders(path, other))))
                        .orElseThrow());
    }

    /** Whether the other is the innermost of the two that holds a path. */
    boolean isOthers(Path path) {
        return path.startsWith(other) && !(path.startsWith(own) && own.startsWith(other));
    }

    /** Whether a folder lies in the other checkout, or nearer to that than to this one. */
    boolean isWithOther(Path folder) {
        return isOthers(folder) || sharedFolders(folder, other) > sharedFolders(folder, own);
    }

    /**
     * Returns the folders in the same position here, for one that {@link #isWithOther}. There may be several if a model has moved, since
     * it is then not known where the checkouts begin.
     */
    List<Path> ownCopiesOf(Path folder) {
        Path rest = folder.getNameCount() == sharedFolders(folder, other)
                ? Path.of("")
                : folder.subpath(sharedFolders(folder, other), folder.getNameCount());
        if (isOthers(folder) && Files.isDirectory(own.resolve(rest))) {
            return List.of(own.resolve(rest));
        }
        return possibleRoots(folder).stream()
                .map(root -> root.resolve(rest))
                .filter(copy -> !isWithOther(copy) && Files.isDirectory(copy))
                .toList();
    }

    /** Returns this checkout and the folders around it that may be to it what the one around the other and a library is to the other. */
    List<Path> possibleRoots(Path library) {
        int levels = Math.max(own.getNameCount(), other.getNameCount()) - sharedFolders(library, other);
        return Stream.concat(Stream.of(own), foldersAround().limit(levels)).toList();
    }

    /** Returns the folders that hold this checkout but not the other, from the inside. */
    private Stream<Path> foldersAround() {
        return upFrom(own).skip(1).takeWhile(folder -> !other.startsWith(folder));
    }

    /** Returns the namesakes of a folder that is equally near to both. They are copies if this checkout begins further out, and within the other. */
    List<Path> namesakesOf(Path folder) {
        int shared = sharedFolders(own, other);
        if (sharedFolders(folder, own) != shared || folder.getNameCount() == shared || isInEither(folder)) {
            return List.of();
        }
        return foldersAround()
                .map(root -> root.resolve(folder.subpath(shared, folder.getNameCount())))
                .filter(copy -> !own.startsWith(copy) && Files.isDirectory(copy))
                .toList();
    }

    static int sharedFolders(Path one, Path other) {
        return (int) Streams.zip(Streams.stream(one), Streams.stream(other), Path::equals)
                .takeWhile(same -> same)
                .count();
    }
}
