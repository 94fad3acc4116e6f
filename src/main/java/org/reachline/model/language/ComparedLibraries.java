package org.reachline.model.language;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.graph.Traverser;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives an old model and its revisions their own libraries. If one lies with another model, a model gets its own copy of it. It borrows
 * the library only if it has no such folder, as when that is not under version control. Immutable.
 */
public final class ComparedLibraries {
    /** A checkout may lie in a home folder, so the folders around it are searched only so far. */
    private static final int MOST_ENTRIES = 20_000;

    private final Path old;
    private final List<Path> given;

    /** The revision that is nearest to each library, and the first of all. */
    private final List<Path> owners;

    public ComparedLibraries(Path old, List<Path> revisions, List<Path> given) {
        this.old = old;
        this.given = List.copyOf(given);
        owners = Stream.concat(
                        given.stream().flatMap(library -> nearest(library, revisions).stream()),
                        revisions.stream().limit(1))
                .distinct()
                .toList();
    }

    private static Optional<Path> nearest(Path library, List<Path> models) {
        List<Path> spellings = Checkouts.spellings(library);
        return models.stream()
                .max(Comparator.<Path>comparingInt(model -> spellings.stream()
                                .mapToInt(path -> Checkouts.sharedFolders(path, Checkouts.folderOf(model)))
                                .max()
                                .orElse(0))
                        .thenComparingInt(model -> -Checkouts.folderOf(model).getNameCount()));
    }

    /** Throws {@link IllegalArgumentException} if the paths do not tell which types are the model's own. */
    public Libraries of(Path model) {
        List<Checkouts> apart = Stream.concat(Stream.of(old), owners.stream())
                .map(other -> Checkouts.of(model, other, given))
                .filter(Checkouts::areApart)
                .distinct()
                .toList();
        Set<Path> folders = new LinkedHashSet<>();
        List<Path> borrowed = new ArrayList<>();
        for (Path library : given) {
            Optional<Checkouts> foreign = apart.stream()
                    .filter(pair -> pair.isWithOther(pair.positionOf(library)))
                    .max(Comparator.comparingInt(
                            pair -> Checkouts.sharedFolders(pair.positionOf(library), pair.other())));
            if (foreign.isEmpty()) {
                folders.add(unlessCopied(model, library, apart));
                continue;
            }
            Checkouts checkouts = foreign.get();
            Path position = checkouts.positionOf(library);
            List<Path> copies = checkouts.ownCopiesOf(position);
            if (copies.isEmpty()) {
                requireNoRivals(model, library, checkouts);
            } else {
                folders.add(copies.size() == 1 ? copies.getFirst() : chosen(model, library, copies));
            }
            // A folder around either checkout may also hold what both share.
            if (copies.isEmpty()
                    || !checkouts.isOthers(position)
                    || checkouts.own().startsWith(position)) {
                borrowed.add(library);
            }
        }
        return new Libraries(List.copyOf(folders), borrowed, apart);
    }

    private Path unlessCopied(Path model, Path library, List<Checkouts> apart) {
        List<Path> namesakes = apart.stream()
                .flatMap(pair -> pair.namesakesOf(pair.positionOf(library)).stream())
                .filter(namesake -> apart.stream().noneMatch(pair -> pair.own().startsWith(namesake)))
                .toList();
        boolean isOwn = apart.stream().anyMatch(pair -> pair.positionOf(library).startsWith(pair.own()));
        return isOwn || namesakes.isEmpty() ? library : chosen(model, library, namesakes);
    }

    /** Returns the one of some possible copies of a library that the user has given too. */
    private Path chosen(Path model, Path library, List<Path> copies) {
        return copies.stream()
                .filter(copy -> given.stream().map(Checkouts::real).anyMatch(Checkouts.real(copy)::equals))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(unclear(model, library, copies.getFirst())));
    }

    /** A model borrows no type of which it may have another version, just outside what is taken for its checkout. */
    private void requireNoRivals(Path model, Path library, Checkouts checkouts) {
        Path around = checkouts.possibleRoots(checkouts.positionOf(library)).getLast();
        if (around.equals(checkouts.own())) {
            return;
        }
        ListMultimap<String, Path> lent = typesBelow(library);
        ListMultimap<String, Path> near = typesBelow(around);
        List<Path> searched = Stream.concat(Stream.of(checkouts.own()), given.stream())
                .flatMap(folder -> Checkouts.spellings(folder).stream())
                .filter(folder -> !checkouts.isWithOther(folder))
                .toList();
        for (String name : lent.keySet()) {
            List<Path> rivals = near.get(name);
            if (rivals.stream().noneMatch(rival -> searched.stream().anyMatch(rival::startsWith))) {
                rivals.forEach(rival -> checkArgument(
                        lent.get(name).stream().anyMatch(file -> areEqual(file, rival)),
                        unclear(model, library, rival.resolveSibling(""))));
            }
        }
    }

    private static String unclear(Path model, Path library, Path copy) {
        return "cannot tell whether %s takes its types from %s or from %s; give each model's folder of types with --library, or put both models in the same place of their checkouts"
                .formatted(model, library, copy);
    }

    /** Returns the files of types and constants by their names. It passes over what is hidden or cannot be read. */
    private static ListMultimap<String, Path> typesBelow(Path folder) {
        Traverser<File> tree = Traverser.forTree(file -> Stream.ofNullable(file.listFiles())
                .flatMap(Stream::of)
                .filter(inner -> !inner.getName().startsWith("."))
                .toList());
        ListMultimap<String, Path> types = ArrayListMultimap.create();
        for (File file : Iterables.limit(tree.breadthFirst(folder.toFile()), MOST_ENTRIES)) {
            if (BlockTypeSearch.typeNamedBy(file.getName()).isPresent() && file.isFile()) {
                types.put(file.getName(), file.toPath());
            }
        }
        return types;
    }

    private static boolean areEqual(Path one, Path other) {
        try {
            return Files.mismatch(one, other) < 0;
        } catch (IOException _) {
            return false;
        }
    }
}
