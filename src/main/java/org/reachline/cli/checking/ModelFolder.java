package org.reachline.cli.checking;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.language.ModelReader;

/**
 * Sorts all that lies below a folder into model files and the rest. Only hidden entries, such as those of version
 * control, are in no list. What cannot be read counts as a model, so that it gets a result that says so.
 */
final class ModelFolder {
    static final Pattern MODEL_NAME =
            Pattern.compile(".*\\.(tnces|pnml|fbt|sub|sys)(\\.gz)?", Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

    private static final Pattern BLOCK_NAME =
            Pattern.compile(".*\\.(fbt|sub|sys)(\\.gz)?", Pattern.DOTALL | Pattern.CASE_INSENSITIVE);

    private final List<Path> models = new ArrayList<>();
    private final List<Path> otherFiles = new ArrayList<>();
    private final List<Path> brokenLinks = new ArrayList<>();
    private final List<Path> repeatedFolders = new ArrayList<>();
    private final Set<Path> realFolders = new HashSet<>();

    /** Links wait for the real folders, so that a folder goes by its own name if it has one here. */
    private final Queue<Path> linkedFolders = new ArrayDeque<>();

    private final Path root;

    ModelFolder(Path folder) throws IOException {
        root = folder;
        search(folder);
        while (!linkedFolders.isEmpty()) {
            search(linkedFolders.remove());
        }
    }

    /** Returns them in the order of their paths, name by name. */
    List<Path> models() {
        return models.stream()
                .sorted(Comparators.lexicographical(Comparator.<Path>naturalOrder()))
                .toList();
    }

    /** Whether a file is named like one of IEC 61499. */
    static boolean isBlock(Path file) {
        return BLOCK_NAME.matcher(String.valueOf(file.getFileName())).matches();
    }

    /**
     * Returns the types of function blocks among the models that are there to be used: those in a library, and those of a project
     * with a system. A library that holds the whole folder does not count.
     */
    Set<Path> blockTypes(List<Path> libraries) {
        List<Path> homes = Stream.concat(
                        libraries.stream().filter(library -> !full(root).startsWith(full(library))),
                        models.stream().filter(ModelFolder::isSystem).map(system -> system.resolveSibling(".")))
                .map(ModelFolder::full)
                .toList();
        return models.stream()
                .filter(file ->
                        isBlock(file) && !isSystem(file) && homes.stream().anyMatch(full(file)::startsWith))
                .collect(Collectors.toSet());
    }

    private static boolean isSystem(Path file) {
        return file.toString().toLowerCase(Locale.ROOT).endsWith(".sys");
    }

    private static Path full(Path path) {
        return path.toAbsolutePath().normalize();
    }

    List<Path> otherFiles() {
        return otherFiles;
    }

    List<Path> brokenLinks() {
        return brokenLinks;
    }

    /** Returns the further paths to folders whose models are listed already. */
    List<Path> repeatedFolders() {
        return repeatedFolders;
    }

    private void search(Path folder) throws IOException {
        if (!realFolders.add(folder.toRealPath())) {
            repeatedFolders.add(folder);
            return;
        }
        List<Path> entries;
        try (Stream<Path> all = Files.list(folder)) {
            entries = all.filter(entry -> !entry.getFileName().toString().startsWith("."))
                    .sorted()
                    .toList();
        }
        for (Path entry : entries) {
            try {
                sort(entry);
            } catch (IOException _) {
                models.add(entry);
            }
        }
    }

    /** Other programs name their files so too, such as drivers and the scripts of batch jobs. */
    private static boolean isNamesake(Path file) throws IOException {
        return (isSystem(file) || file.toString().toLowerCase(Locale.ROOT).endsWith(".sub"))
                && Files.isRegularFile(file)
                && ModelReader.looksUnlikeBlock(file);
    }

    private void sort(Path entry) throws IOException {
        if (Files.isDirectory(entry)) {
            if (Files.isSymbolicLink(entry) && Files.isReadable(entry)) {
                linkedFolders.add(entry);
            } else {
                search(entry);
            }
        } else if ((MODEL_NAME.matcher(entry.getFileName().toString()).matches() && !isNamesake(entry))
                || (Files.isRegularFile(entry) && ModelReader.looksLikeNet(entry))) {
            models.add(entry);
        } else {
            (Files.exists(entry) ? otherFiles : brokenLinks).add(entry);
        }
    }
}
