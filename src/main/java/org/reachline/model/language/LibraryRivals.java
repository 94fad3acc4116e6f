package org.reachline.model.language;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the folders near a model that may be its own version of a library: they have one of its files, but are not equal to it. Thread-safe. */
final class LibraryRivals {
    private final List<Path> spellings;
    private final Path library;
    private final Map<Path, Path> files;
    private final Set<String> entries;
    private final Map<Path, List<Path>> rivalsByFolder = new ConcurrentHashMap<>();

    LibraryRivals(Path library) {
        spellings = Checkouts.spellings(library).toList();
        this.library = Checkouts.real(library);
        files = typeFilesBelow(library);
        entries =
                files.keySet().stream().map(file -> file.getName(0).toString()).collect(Collectors.toSet());
    }

    /** Looks from the model's folder outwards, up to the first folder that holds the library too. */
    List<Path> near(Path model) {
        List<Path> homes =
                Checkouts.spellings(model.toAbsolutePath().resolveSibling(".")).toList();
        return homes.stream()
                .filter(home -> !home.startsWith(library))
                .flatMap(home -> Stream.iterate(
                        home, folder -> folder != null, folder -> holdsLibrary(folder) ? null : folder.getParent()))
                .flatMap(folder -> rivalsByFolder.computeIfAbsent(folder, this::rivalsAt).stream())
                .filter(rival -> !homes.contains(rival))
                .distinct()
                .toList();
    }

    private boolean holdsLibrary(Path folder) {
        return spellings.stream().anyMatch(path -> path.startsWith(folder));
    }

    /** Beside the library itself, only its namesakes count. */
    private List<Path> rivalsAt(Path folder) {
        Stream<Path> namesakes = spellings.stream()
                .flatMap(path -> IntStream.range(0, path.getNameCount())
                        .mapToObj(start -> folder.resolve(path.subpath(start, path.getNameCount()))));
        Stream<Path> neighbours =
                holdsLibrary(folder) ? Stream.empty() : Stream.concat(Stream.of(folder), subfoldersOf(folder));
        return Stream.concat(namesakes, neighbours)
                .distinct()
                .filter(this::isRival)
                .toList();
    }

    private static Stream<Path> subfoldersOf(Path folder) {
        return Stream.ofNullable(folder.toFile().listFiles(inner -> inner.isDirectory() && !inner.isHidden()))
                .flatMap(Stream::of)
                .sorted()
                .map(File::toPath);
    }

    private boolean isRival(Path folder) {
        String[] names = folder.toFile().list();
        if (names == null
                || Collections.disjoint(entries, List.of(names))
                || files.keySet().stream().map(folder::resolve).noneMatch(Files::isRegularFile)) {
            return false;
        }
        return !typeFilesBelow(folder).entrySet().stream()
                .allMatch(file ->
                        files.containsKey(file.getKey()) && areEqual(file.getValue(), library.resolve(file.getKey())));
    }

    /** Returns them by their paths from the folder. */
    private static ImmutableMap<Path, Path> typeFilesBelow(Path folder) {
        return Maps.uniqueIndex(BlockTypeSearch.filesBelow(folder), folder::relativize);
    }

    private static boolean areEqual(Path one, Path other) {
        try {
            return Files.mismatch(one, other) < 0;
        } catch (IOException _) {
            return false;
        }
    }
}
