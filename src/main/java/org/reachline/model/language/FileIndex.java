package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.io.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Name;

/** Finds the files of {@link Sources} by name, and by the imports that mean them. Thread-safe. */
final class FileIndex {
    private final Sources sources;

    /** The files' names by their simplest spelling, in which {@code ./a} is {@code a} and accents are composed. */
    private final ListMultimap<String, String> spellings;

    private final Map<String, String> composedLinks;

    FileIndex(Sources sources) {
        this.sources = sources;
        spellings = Multimaps.index(sources.files().keySet(), FileIndex::simplest);
        composedLinks = sources.links().entrySet().stream()
                .collect(Collectors.toMap(
                        link -> ImportPaths.composed(link.getKey()), Map.Entry::getValue, (first, _) -> first));
    }

    Sources sources() {
        return sources;
    }

    SourceFile main() {
        return find(sources.main())
                .orElseThrow(() -> new ModelException(sources.main(), "the main file is not among the model's files"));
    }

    SourceFile imported(Name path) {
        String joined = ImportPaths.join(path.location().file(), path.text());
        String name = sources.links()
                .getOrDefault(
                        joined, composedLinks.getOrDefault(ImportPaths.composed(joined), Files.simplifyPath(joined)));
        if (name.startsWith(ImportPaths.FAULT)) {
            throw ImportPaths.failure(path, name.substring(ImportPaths.FAULT.length()));
        }
        return find(name).orElseThrow(() -> ImportPaths.failure(path, "it is not among the model's files"));
    }

    Optional<SourceFile> find(String name) {
        List<String> names = sources.files().containsKey(name) ? List.of(name) : spellings.get(simplest(name));
        if (names.size() > 1) {
            throw new ModelException(name, "the name is ambiguous: it may mean " + String.join(" or ", names));
        }
        return names.stream()
                .findFirst()
                .map(found ->
                        new SourceFile(found, requireNonNull(sources.files().get(found))));
    }

    private static String simplest(String name) {
        return ImportPaths.composed(Files.simplifyPath(name));
    }
}
