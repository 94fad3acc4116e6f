package org.reachline.model.language;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives an old model and each revision their own libraries, by the rule in docs/comparing.md. Its methods throw {@link
 * IllegalArgumentException} where that does not decide. Thread-safe.
 */
public final class ComparedLibraries {
    private final Path old;
    private final List<Path> given;
    private final Map<Path, LibraryRivals> rivals = new ConcurrentHashMap<>();

    public ComparedLibraries(Path old, List<Path> given) {
        this.old = old;
        this.given = List.copyOf(given);
    }

    public Libraries ofRevision(Path revision) {
        Checkouts checkouts = Checkouts.of(revision, old);
        return librariesOf(revision, checkouts, Set.of(checkouts.other()));
    }

    /** The old model is checked once for all its revisions, so each of them must give it the same files. */
    public Sources collectOld(List<Path> revisions) {
        Set<Path> others = revisions.stream()
                .map(revision -> Checkouts.of(old, revision))
                .filter(Checkouts::areApart)
                .map(Checkouts::other)
                .collect(toImmutableSet());
        Map<Libraries, Path> readings = new LinkedHashMap<>();
        revisions.forEach(
                revision -> readings.putIfAbsent(librariesOf(old, Checkouts.of(old, revision), others), revision));
        Sources first =
                Sources.collect(old, readings.keySet().stream().findFirst().orElse(new Libraries(given)));
        readings.entrySet().stream()
                .skip(1)
                .forEach(reading -> checkArgument(
                        contents(Sources.collect(old, reading.getKey())).equals(contents(first)),
                        "--library gives %s other types beside %s than beside %s; compare each of the two in a command of its own",
                        old,
                        reading.getValue(),
                        revisions.getFirst()));
        return first;
    }

    private static Multiset<ByteBuffer> contents(Sources model) {
        return HashMultiset.create(
                model.files().values().stream().map(ByteBuffer::wrap).toList());
    }

    private Libraries librariesOf(Path model, Checkouts checkouts, Set<Path> others) {
        if (!checkouts.areApart()) {
            return new Libraries(given, List.of(), checkouts.own(), others);
        }
        List<Path> meant =
                given.stream().map(library -> ownCopyOr(library, checkouts)).toList();
        List<Path> folders = new ArrayList<>();
        List<Path> borrowed = new ArrayList<>();
        for (Path library : meant) {
            Optional<Path> position = checkouts.positionOf(library);
            if (position.isEmpty()) {
                List<Path> near = rivalsOf(library, model);
                requireChoice(model, library, near, meant);
                (near.isEmpty() ? folders : borrowed).add(library);
            } else if (checkouts.isOthers(position.get())) {
                List<Path> near = rivalsOf(library, model);
                if (near.stream().noneMatch(rival -> rival.startsWith(checkouts.own()))) {
                    requireChoice(model, library, near, meant);
                }
                borrowed.add(library);
            } else {
                folders.add(library);
            }
        }
        // A library around this checkout may also hold what both share.
        given.stream()
                .filter(library -> !meant.contains(library) && checkouts.own().startsWith(Checkouts.real(library)))
                .forEach(borrowed::add);
        return new Libraries(folders, borrowed, checkouts.own(), others);
    }

    private static Path ownCopyOr(Path library, Checkouts checkouts) {
        return checkouts
                .positionOf(library)
                .filter(checkouts::isOthers)
                .map(checkouts::ownCopyOf)
                .filter(Files::isDirectory)
                .orElse(library);
    }

    private List<Path> rivalsOf(Path library, Path model) {
        return rivals.computeIfAbsent(library, LibraryRivals::new).near(model);
    }

    /** The user chooses a rival of a library by giving it too. */
    private static void requireChoice(Path model, Path library, List<Path> rivals, List<Path> meant) {
        List<Path> chosen = meant.stream().map(Checkouts::real).toList();
        if (!rivals.isEmpty() && rivals.stream().map(Checkouts::real).noneMatch(chosen::contains)) {
            throw new IllegalArgumentException(
                    "cannot tell whether %s takes its types from %s or from %s; give the latter with --library too if it comes first, or else move it away"
                            .formatted(model, library, rivals.getFirst()));
        }
    }
}
