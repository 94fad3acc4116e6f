package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** The folders of two versions of one project. Either may lie within the other. Both paths are real ones. */
record Checkouts(Path own, Path other) {
    /** Leaves out the subfolders that both paths end in, so {@code new/plc/main.tnces} and {@code old/plc/main.tnces} give {@code new} and {@code old}. */
    static Checkouts of(Path model, Path otherModel) {
        Checkouts spelled = new Checkouts(spelledFolderOf(model), spelledFolderOf(otherModel)).widened();
        return new Checkouts(real(spelled.own), real(spelled.other)).widened();
    }

    private static Path spelledFolderOf(Path model) {
        return spellings(model.toAbsolutePath().resolveSibling(".")).findFirst().orElseThrow();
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
    static Stream<Path> spellings(Path folder) {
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
                .distinct();
    }

    static Stream<Path> upFrom(Path folder) {
        return Stream.iterate(folder, path -> path != null, Path::getParent);
    }

    boolean areApart() {
        return !own.equals(other);
    }

    /** Returns where a folder stands, if that is in either checkout. A link stands where it is, wherever it leads. */
    Optional<Path> positionOf(Path folder) {
        return spellings(folder)
                .filter(path -> path.startsWith(own) || path.startsWith(other))
                .findFirst();
    }

    /** Whether the other is the innermost of the two that holds a path. */
    boolean isOthers(Path path) {
        return path.startsWith(other) && !(path.startsWith(own) && own.startsWith(other));
    }

    /** Returns 1 for a path that shares more folders with this checkout than with the other, -1 for one that shares fewer, and else 0. */
    int sideOf(Path path) {
        return spellings(path)
                .mapToInt(spelling -> Integer.compare(
                        around(own, spelling).getNameCount(),
                        around(other, spelling).getNameCount()))
                .filter(side -> side != 0)
                .findFirst()
                .orElse(0);
    }

    /** Returns the innermost folder that holds both checkouts. */
    Path fork() {
        return around(own, other);
    }

    private static Path around(Path folder, Path path) {
        return upFrom(folder).filter(path::startsWith).findFirst().orElseGet(() -> requireNonNull(folder.getRoot()));
    }

    /** Returns the same place in this checkout, for one in the other. */
    Path ownCopyOf(Path position) {
        return own.resolve(other.relativize(position));
    }
}
