package org.reachline.model.language;

import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the files that a model might really mean, where it has found a type or constants in a place that may belong to the model that it is
 * compared with. Not thread-safe.
 */
final class TypeRivals {
    private static final Path HOME = Checkouts.real(Path.of(System.getProperty("user.home")));

    private final Checkouts checkouts;
    private final Libraries libraries;
    private final Map<Path, ListMultimap<String, Path>> below = new HashMap<>();

    TypeRivals(Libraries libraries) {
        this.libraries = libraries;
        checkouts = new Checkouts(libraries.checkout(), libraries.other());
    }

    /** Whether two folders have different files of one name. */
    static boolean disagree(Path one, Path other) {
        ListMultimap<String, Path> others = BlockTypeSearch.filesBelow(other, _ -> false);
        return BlockTypeSearch.filesBelow(one, _ -> false).entries().stream()
                .anyMatch(file -> others.get(file.getKey()).stream()
                        .filter(namesake -> Objects.equals(
                                namesake.getFileName(), file.getValue().getFileName()))
                        .anyMatch(namesake -> differ(namesake, file.getValue())));
    }

    static boolean differ(Path one, Path other) {
        try {
            return Files.mismatch(one, other) >= 0;
        } catch (IOException _) {
            return true;
        }
    }

    boolean isOwn(Path file) {
        if (!checkouts.areApart()) {
            return true;
        }
        int side = checkouts.sideOf(file);
        return side > 0
                || (side == 0
                        && checkouts
                                .positionOf(file)
                                .filter(path -> !checkouts.isOthers(path))
                                .isPresent());
    }

    boolean isOthers(Path file) {
        return checkouts.sideOf(file) < 0
                || checkouts.positionOf(file).filter(checkouts::isOthers).isPresent();
    }

    /** Returns the wanted files of a name that lie nearer to the model, and those that the file may hide in the places that are searched. */
    List<Path> of(String name, Path file, Predicate<Path> wanted, List<ListMultimap<String, Path>> searched) {
        int side = checkouts.sideOf(file);
        Predicate<Path> counts = wanted.and(rival -> !Checkouts.real(rival).equals(Checkouts.real(file)));
        List<ListMultimap<String, Path>> near =
                surroundings(side).map(this::filesBelow).toList();
        List<Path> rivals = new ArrayList<>(near.stream()
                .flatMap(place -> place.get(name).stream())
                .filter(counts)
                .toList());
        if (isOthers(file)) {
            surroundings(side)
                    .flatMap(folder -> copiesIn(folder, file))
                    .filter(counts.and(rival -> !isOthers(rival)))
                    .forEach(rivals::add);
        }
        // The other model may lie in a subfolder of this one's project.
        if (rivals.isEmpty()
                && (side < 0 || usesOthersLibrary())
                && checkouts.fork().getNameCount() > 0) {
            filesBelow(checkouts.fork()).get(name).stream().filter(counts).forEach(rivals::add);
        }
        boolean hasCopyNear = searched.stream()
                .filter(place -> place.containsEntry(name, file))
                .flatMap(place -> place.keySet().stream())
                .anyMatch(type -> near.stream().anyMatch(place -> place.containsKey(type)));
        if (isOthers(file) || hasCopyNear || mayBeOthers(file)) {
            searched.stream()
                    .filter(place -> !place.containsEntry(name, file))
                    .map(place -> place.get(name).stream()
                            .filter(counts.and(rival -> checkouts.sideOf(rival) >= side))
                            .toList())
                    .filter(found -> !found.isEmpty())
                    .findFirst()
                    .ifPresent(rivals::addAll);
        }
        return rivals;
    }

    /** Looks under each end of a file's path. A listing passes over hidden folders, and ends early in a large one. */
    private static Stream<Path> copiesIn(Path folder, Path file) {
        return Checkouts.spellings(file)
                .flatMap(path -> IntStream.range(0, path.getNameCount())
                        .mapToObj(start -> folder.resolve(path.subpath(start, path.getNameCount()))))
                .filter(Files::isRegularFile);
    }

    private boolean usesOthersLibrary() {
        return Stream.concat(libraries.folders().stream(), libraries.borrowed().stream())
                .anyMatch(library -> checkouts.sideOf(library) < 0);
    }

    /** Unless the checkouts lie side by side, the folder that holds both may be the project of either. */
    private boolean mayBeOthers(Path file) {
        return checkouts.fork().getNameCount() > 0
                && !Objects.equals(
                        checkouts.own().getParent(), checkouts.other().getParent())
                && Checkouts.spellings(file).anyMatch(path -> path.startsWith(checkouts.fork()));
    }

    /** Returns the checkout, and the folders around it that do not hold the other. A home folder and the like count only against the other's files. */
    private Stream<Path> surroundings(int side) {
        return Checkouts.upFrom(checkouts.own())
                .takeWhile(folder -> folder.equals(checkouts.own())
                        || (!checkouts.other().startsWith(folder)
                                && (side < 0 || (folder.getNameCount() > 1 && !folder.equals(HOME)))));
    }

    private ListMultimap<String, Path> filesBelow(Path folder) {
        Predicate<Path> isOthers = inner -> !checkouts.own().startsWith(inner)
                && (checkouts.other().startsWith(inner) || libraries.others().contains(inner));
        return below.computeIfAbsent(folder, _ -> BlockTypeSearch.filesBelow(folder, isOthers));
    }
}
