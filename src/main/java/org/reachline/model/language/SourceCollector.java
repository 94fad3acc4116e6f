package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Name;

/**
 * Reads a model's files from disk: the only part of reading that does. An import that fails here fails for the same
 * cause when the model is read from the collected files. Use once.
 */
final class SourceCollector {
    private static final KnownImports IMPORTS = new KnownImports();

    /** A file, and a real folder from which it was reached. Links to a file give it several. */
    private record Visit(String name, Path folder) {}

    private record Import(Name path, Path identity) {}

    private final Map<String, byte[]> files = new HashMap<>();
    private final Map<String, String> links = new HashMap<>();
    private final Map<String, Path> foldersByName = new HashMap<>();
    private final Map<Path, SourceFile> filesByIdentity = new HashMap<>();
    private final ListMultimap<String, Import> importsByName = ArrayListMultimap.create();
    private final Set<Visit> visits = new HashSet<>();
    private final Queue<Visit> laterVisits = new ArrayDeque<>();
    private final LimitedTotal storedBytes = new LimitedTotal(Limit.STORED_BYTES);

    private final Libraries libraries;

    SourceCollector(Libraries libraries) {
        this.libraries = libraries;
    }

    Sources collect(Path path) {
        SourceFile main = loadMain(path);
        loadImports(main);
        return new Sources(main.name(), files, links);
    }

    Sources collectUpToFault(Path path) {
        SourceFile main = loadMain(path);
        try {
            loadImports(main);
        } catch (ModelException _) {
            // The faulty file is among those loaded, or else the failed import is among the links.
        }
        return new Sources(main.name(), files, links);
    }

    private SourceFile loadMain(Path path) {
        try {
            return load(path, ImportPaths.resolve("", path.toString()));
        } catch (IOException e) {
            // Java has put this character for such bytes, in the arguments and in the working folder's name.
            boolean garbled = e instanceof NoSuchFileException
                    && path.toAbsolutePath().toString().contains("\uFFFD");
            throw ModelException.unreadable(
                    path.toString(), reason(e) + (garbled ? ", or its full path is not UTF-8" : ""));
        }
    }

    private void loadImports(SourceFile main) {
        if (!main.isXml()) {
            new ImportWalk(this::open, IMPORTS::of).walk(main, _ -> {}, (block, _) -> loadTypes(block));
        } else if (main.isFunctionBlock()) {
            loadTypes(main);
        }
        while (!laterVisits.isEmpty()) {
            Visit visit = laterVisits.remove();
            importsByName.get(visit.name()).forEach(imported -> requireSameMeaning(imported, visit));
        }
    }

    private void loadTypes(SourceFile controller) {
        new BlockCollector(controller, libraries, path -> load(path, ImportPaths.resolve("", path.toString())), links)
                .collect();
    }

    private SourceFile open(Name imported) {
        String importer = imported.location().file();
        Path folder = requireNonNull(foldersByName.get(importer));
        try {
            Path stored = DiskPaths.asStored(folder, imported.text());
            Path path = folder.resolve(stored);
            if (Files.exists(path) && !Files.isRegularFile(path)) {
                throw new IOException("it is not a regular file");
            }
            SourceFile file = load(path, ImportPaths.resolve(importer, stored.toString()));
            if (!file.name().equals(ImportPaths.resolve(importer, imported.text()))) {
                links.put(ImportPaths.join(importer, imported.text()), file.name());
            }
            importsByName.put(importer, new Import(imported, DiskPaths.identityOf(path)));
            return file;
        } catch (IOException | InvalidPathException | ModelException e) {
            throw fail(imported, reason(e) + (imported.text().contains("\\") ? "; separate folders with '/'" : ""));
        }
    }

    /** A file is read once, so its imports must not depend on the folder from which it is reached first. */
    private void requireSameMeaning(Import imported, Visit visit) {
        String difference = "another file";
        try {
            Path path = visit.folder()
                    .resolve(DiskPaths.asStored(visit.folder(), imported.path().text()));
            if (path.toRealPath().equals(imported.identity())) {
                revisit(requireNonNull(filesByIdentity.get(imported.identity())), path);
                return;
            }
        } catch (IOException e) {
            difference = "none (" + reason(e) + ")";
        }
        throw fail(
                imported.path(),
                "it is ambiguous: links make %s a file of both %s and %s, and from the second it means %s; import the file by one path"
                        .formatted(visit.name(), foldersByName.get(visit.name()), visit.folder(), difference));
    }

    private ModelException fail(Name imported, String cause) {
        links.put(ImportPaths.join(imported.location().file(), imported.text()), ImportPaths.FAULT + cause);
        return ImportPaths.failure(imported, cause);
    }

    private void revisit(SourceFile file, Path path) throws IOException {
        Visit visit = new Visit(file.name(), DiskPaths.folderOf(path));
        if (visits.add(visit)) {
            laterVisits.add(visit);
        }
    }

    private SourceFile load(Path path, String preferredName) throws IOException {
        Path identity = DiskPaths.identityOf(path);
        SourceFile known = filesByIdentity.get(identity);
        if (known != null) {
            revisit(known, path);
            return known;
        }
        try (InputStream content = Files.newInputStream(path)) {
            byte[] stored = content.readNBytes(Limit.STORED_BYTES.maximum() + 1);
            Path folder = DiskPaths.folderOf(path);
            // A path that enters a linked folder and leaves it with ".." is not where its simplified name points.
            Path named = Path.of(preferredName);
            String name = Files.exists(named) && DiskPaths.folderOf(named).equals(folder)
                    ? preferredName
                    : folder.resolve(path.getFileName()).toString();
            storedBytes.spend(stored.length, new Location(name, 0, 0));
            SourceFile file = new SourceFile(name, stored);
            files.put(name, stored);
            foldersByName.put(name, folder);
            filesByIdentity.put(identity, file);
            visits.add(new Visit(name, folder));
            return file;
        }
    }

    private static String reason(Exception failure) {
        return switch (failure) {
            case NoSuchFileException _ -> "no such file";
            case AccessDeniedException _ -> "permission denied";
            default -> String.valueOf(failure.getMessage());
        };
    }
}
