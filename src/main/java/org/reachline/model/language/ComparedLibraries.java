package org.reachline.model.language;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Gives an old model and each revision their own libraries, by the rule in docs/comparing.md. Immutable.
 */
public final class ComparedLibraries {
    private final Path old;
    private final List<Path> given;

    public ComparedLibraries(Path old, List<Path> given) {
        this.old = old;
        this.given = List.copyOf(given);
    }

    public Libraries ofRevision(Path revision) {
        Checkouts checkouts = Checkouts.of(revision, old);
        return librariesOf(checkouts, Set.of(checkouts.other()));
    }

    /** The old model is checked once for all its revisions, so each of them must give it the same files. Throws {@link IllegalArgumentException} if not. */
    public Sources collectOld(List<Path> revisions) {
        Set<Path> others = revisions.stream()
                .map(revision -> Checkouts.of(old, revision))
                .filter(Checkouts::areApart)
                .map(Checkouts::other)
                .collect(toImmutableSet());
        if (revisions.isEmpty()) {
            return Sources.collect(old, new Libraries(given));
        }
        Sources first = Sources.collect(old, librariesOf(Checkouts.of(old, revisions.getFirst()), others));
        if (revisions.size() == 1 || first.files().keySet().stream().allMatch(file -> file.endsWith(".tnces"))) {
            return first;
        }
        for (Path revision : revisions) {
            Checkouts pair = Checkouts.of(old, revision);
            checkArgument(
                    contents(Sources.collect(old, librariesOf(pair, others))).equals(contents(first))
                            && !areHidden(librariesOf(pair, Set.of(pair.other())), first),
                    "%s gets other types beside %s than beside the other revisions; compare that one in a command of its own",
                    old,
                    revision);
        }
        return first;
    }

    /** Whether further revisions hide the types that the old model would get from these libraries, if those leave no doubt. */
    private boolean areHidden(Libraries alone, Sources read) {
        Sources own = Sources.collectUpToFault(old, alone);
        return own.links().values().stream().noneMatch(link -> link.startsWith(ImportPaths.FAULT))
                && !contents(own).equals(contents(read));
    }

    private static Multiset<ByteBuffer> contents(Sources model) {
        return HashMultiset.create(
                model.files().values().stream().map(ByteBuffer::wrap).toList());
    }

    private Libraries librariesOf(Checkouts checkouts, Set<Path> others) {
        if (!checkouts.areApart()) {
            return new Libraries(given, List.of(), checkouts.own(), checkouts.other(), others);
        }
        List<Path> meant =
                given.stream().map(library -> ownCopyOr(library, checkouts)).toList();
        List<Path> folders = new ArrayList<>();
        List<Path> borrowed = new ArrayList<>();
        for (Path library : meant) {
            boolean isBorrowed = checkouts
                    .positionOf(library)
                    .map(checkouts::isOthers)
                    .orElseGet(() -> meant.stream().anyMatch(rival -> replaces(rival, library, checkouts)));
            (isBorrowed ? borrowed : folders).add(library);
        }
        // A library around this checkout may also hold what both share.
        given.stream()
                .filter(library -> !meant.contains(library) && checkouts.own().startsWith(Checkouts.real(library)))
                .forEach(borrowed::add);
        return new Libraries(folders, borrowed, checkouts.own(), checkouts.other(), others);
    }

    private static Path ownCopyOr(Path library, Checkouts checkouts) {
        return checkouts
                .positionOf(library)
                .filter(checkouts::isOthers)
                .map(checkouts::ownCopyOf)
                .filter(Files::isDirectory)
                .orElse(library);
    }

    /** Whether the user has given a model's own version of a library that lies outside both checkouts. */
    private static boolean replaces(Path rival, Path library, Checkouts checkouts) {
        int side = checkouts.sideOf(library);
        int rivalSide = checkouts.sideOf(rival);
        if (rivalSide <= side) {
            return false;
        }
        boolean areCounterparts = Objects.equals(rival.getFileName(), library.getFileName())
                || (rivalSide > 0 && checkouts.positionOf(rival).isEmpty());
        return (side < 0 && areCounterparts) || (rivalSide > 0 && TypeRivals.disagree(rival, library));
    }
}
