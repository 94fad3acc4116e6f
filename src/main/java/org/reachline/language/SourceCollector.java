package org.reachline.language;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.reachline.language.diagnostic.Limit;
import org.reachline.language.diagnostic.LimitedTotal;
import org.reachline.language.diagnostic.ModelException;
import org.reachline.language.syntax.Name;
import org.reachline.model.Location;

/** Reads a model's files from disk: the only part of reading that does. Use once. */
final class SourceCollector {
    private static final KnownImports IMPORTS = new KnownImports();

    private final Map<String, byte[]> files = new HashMap<>();
    private final Map<String, String> links = new HashMap<>();
    private final Map<String, Path> pathsByName = new HashMap<>();
    private final Map<Path, SourceFile> filesByIdentity = new HashMap<>();
    private final LimitedTotal storedBytes = new LimitedTotal(Limit.STORED_BYTES);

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
            // The faulty file is among those loaded, or else its import fails again.
        }
        return new Sources(main.name(), files, links);
    }

    private SourceFile loadMain(Path path) {
        try {
            return load(path, ImportPaths.resolve("", path.toString()));
        } catch (IOException e) {
            throw new ModelException(path.toString(), "cannot read the file: " + reason(e));
        }
    }

    private void loadImports(SourceFile main) {
        if (!main.isXml()) {
            new ImportWalk(this::open, IMPORTS::of).walk(main, _ -> {});
        }
    }

    private SourceFile open(Name imported) {
        String importer = imported.location().file();
        String expectedName = ImportPaths.resolve(importer, imported.text());
        try {
            Path path = requireNonNull(pathsByName.get(importer)).resolveSibling(imported.text());
            if (Files.exists(path) && !Files.isRegularFile(path)) {
                throw new IOException("it is not a regular file");
            }
            SourceFile file = load(path, expectedName);
            if (!file.name().equals(expectedName)) {
                links.put(ImportPaths.join(importer, imported.text()), file.name());
            }
            return file;
        } catch (IOException | InvalidPathException e) {
            String hint = imported.text().contains("\\") ? "; separate folders with '/'" : "";
            throw imported.error("cannot import " + imported + ": " + reason(e) + hint);
        }
    }

    private SourceFile load(Path path, String preferredName) throws IOException {
        // A pipe has no real path.
        Path identity = Files.isRegularFile(path) ? path.toRealPath() : path;
        SourceFile known = filesByIdentity.get(identity);
        if (known != null) {
            return known;
        }
        // A path that enters a linked folder and leaves it with ".." is not where its simplified name points.
        Path named = Path.of(preferredName);
        String name = Files.exists(named) && Files.isSameFile(named, path) ? preferredName : identity.toString();
        try (InputStream content = Files.newInputStream(path)) {
            SourceFile file = new SourceFile(name, content.readNBytes(Limit.STORED_BYTES.maximum() + 1));
            storedBytes.spend(file.stored().length, new Location(name, 0, 0));
            files.put(name, file.stored());
            pathsByName.put(name, path);
            filesByIdentity.put(identity, file);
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
