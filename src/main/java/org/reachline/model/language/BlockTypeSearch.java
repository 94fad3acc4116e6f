package org.reachline.model.language;

import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;

/**
 * Looks on disk for the files of IEC 61499 that a controller names. It looks beside the file that names one, beside the
 * controller, in each library with its subfolders, and at last in the controller's subfolders. Not thread-safe.
 */
final class BlockTypeSearch {
    static final Pattern FILE_NAME = Pattern.compile("(.+)\\.(fbt|sub|adp|gcf)", Pattern.CASE_INSENSITIVE);
    private static final int DEEPEST = 20;

    /** A controller may lie in a home folder, so its own subfolders are searched only so far. */
    private static final int MOST_OWN_ENTRIES = 20_000;

    /** The key of all files of global constants. No type has it. */
    private static final String CONSTANTS = "";

    private final Map<Path, ListMultimap<String, Path>> beside = new HashMap<>();

    /** The files in each place to look, by their types' names. */
    private final List<Supplier<ListMultimap<String, Path>>> places = new ArrayList<>();

    BlockTypeSearch(Path controller, List<Path> libraries) {
        places.add(() -> filesBeside(controller));
        libraries.forEach(library -> places.add(Suppliers.memoize(() -> list(library, DEEPEST, Integer.MAX_VALUE))));
        places.add(Suppliers.memoize(() -> list(folderOf(controller), DEEPEST, MOST_OWN_ENTRIES)));
    }

    /** Takes a type's name with any package. Throws {@link IOException} if different files are equally good. */
    Optional<Path> find(String type, Path user) throws IOException {
        String name = StLexer.simpleName(type);
        String wanted = type.contains("::") ? type.substring(0, type.lastIndexOf("::")) : "";
        // A file of another package will only do if there is none of the right one.
        for (boolean inPackage : wanted.isEmpty() ? List.of(false) : List.of(true, false)) {
            for (int place = -1; place < places.size(); place++) {
                List<Path> found = (place < 0
                                ? filesBeside(user)
                                : places.get(place).get())
                        .get(name).stream()
                                .filter(file -> !inPackage || packageOf(file).equalsIgnoreCase(wanted))
                                .toList();
                if (!found.isEmpty()) {
                    return Optional.of(nearest(found, user));
                }
            }
        }
        return Optional.empty();
    }

    /** Of several with one name it returns the first. */
    List<Path> constantFiles() {
        Map<Path, Path> byName = new LinkedHashMap<>();
        places.forEach(
                place -> place.get().get(CONSTANTS).forEach(file -> byName.putIfAbsent(file.getFileName(), file)));
        return List.copyOf(byName.values());
    }

    /** Returns the root of a file that may turn out not to be needed, and so may be damaged. */
    static Optional<XmlNode> peek(Path file) {
        try (InputStream content = Files.newInputStream(file)) {
            return Optional.of(
                    new SourceFile(file.toString(), content.readNBytes(Limit.TEXT_BYTES.maximum())).blockXml());
        } catch (IOException | ModelException _) {
            return Optional.empty();
        }
    }

    private static String packageOf(Path file) {
        return peek(file)
                .flatMap(root -> root.first("CompilerInfo"))
                .map(info -> info.get("packageName"))
                .orElse("");
    }

    private static Path nearest(List<Path> files, Path user) throws IOException {
        Comparator<Path> byNearness = Comparator.comparingInt(file -> sharedFolders(file, user));
        Path best = files.stream().max(byNearness).orElseThrow();
        for (Path other : files) {
            if (byNearness.compare(other, best) == 0 && Files.mismatch(other, best) >= 0) {
                throw new IOException(
                        "it may be %s or %s; give the right one's folder with --library".formatted(best, other));
            }
        }
        return best;
    }

    private static int sharedFolders(Path one, Path other) {
        Path shared = one.toAbsolutePath().normalize().getParent();
        while (shared != null && !other.toAbsolutePath().normalize().startsWith(shared)) {
            shared = shared.getParent();
        }
        return shared == null ? 0 : shared.getNameCount();
    }

    private ListMultimap<String, Path> filesBeside(Path file) {
        return beside.computeIfAbsent(folderOf(file), folder -> list(folder, 1, Integer.MAX_VALUE));
    }

    private static Path folderOf(Path file) {
        return Optional.ofNullable(file.getParent()).orElse(Path.of("."));
    }

    /** It passes over what is hidden or cannot be read. */
    private static ListMultimap<String, Path> list(Path folder, int depth, int mostEntries) {
        List<Path> files = new ArrayList<>();
        try {
            Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), depth, new SimpleFileVisitor<>() {
                private int entries;

                @Override
                public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) {
                    boolean hidden = !inner.equals(folder)
                            && String.valueOf(inner.getFileName()).startsWith(".");
                    return hidden ? FileVisitResult.SKIP_SUBTREE : next();
                }

                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    if (attributes.isRegularFile()) {
                        files.add(file);
                    }
                    return next();
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) {
                    return next();
                }

                private FileVisitResult next() {
                    return ++entries > mostEntries ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
                }
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ListMultimap<String, Path> byType = ArrayListMultimap.create();
        for (Path file : files.stream().sorted().toList()) {
            Matcher name = FILE_NAME.matcher(String.valueOf(file.getFileName()));
            if (name.matches()) {
                byType.put(name.group(2).equalsIgnoreCase("gcf") ? CONSTANTS : StLexer.upper(name.group(1)), file);
            }
        }
        return byType;
    }
}
