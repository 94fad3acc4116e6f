package org.reachline.model.language;

import com.google.common.base.Joiner;
import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.NameScope;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.network.BuiltInTypes;
import org.reachline.model.language.iec.st.StLexer;

/**
 * Looks on disk for the files of IEC 61499 that a controller names. It looks beside the file that names one, beside the
 * controller, in each library with its subfolders, and at last in the controller's subfolders. Not thread-safe.
 */
final class BlockTypeSearch {
    static final Pattern FILE_NAME = Pattern.compile("(.+)\\.(fbt|sub|adp|gcf)", Pattern.CASE_INSENSITIVE);
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+");
    private static final int DEEPEST = 20;

    /** A controller may lie in a home folder, so its own subfolders are searched only so far. */
    private static final int MOST_OWN_ENTRIES = 20_000;

    /** The key of all files of global constants. No type has it. */
    static final String CONSTANTS = "";

    private final Map<Path, ListMultimap<String, Path>> beside = new HashMap<>();
    private final Map<Path, Optional<XmlNode>> roots = new HashMap<>();
    private final Map<List<Path>, Boolean> alike = new HashMap<>();
    private int nesting;

    /** The files in each place to look, by their types' names. */
    private final List<Supplier<ListMultimap<String, Path>>> places = new ArrayList<>();

    BlockTypeSearch(Path controller, Libraries libraries) {
        places.add(() -> filesBeside(controller));
        libraries
                .folders()
                .forEach(library -> addPlace(library, Integer.MAX_VALUE, libraries.hiddenBelow(library, controller)));
        addPlace(folderOf(controller), MOST_OWN_ENTRIES, libraries.hiddenBelow(folderOf(controller), controller));
        if (!libraries.borrowed().isEmpty()) {
            // The model may have the same types in a folder of another name.
            Path checkout = libraries.checkout();
            addPlace(checkout, MOST_OWN_ENTRIES, libraries.hiddenBelow(checkout, controller));
            libraries.borrowed().forEach(library -> addPlace(library, Integer.MAX_VALUE, _ -> false));
        }
    }

    private void addPlace(Path folder, int mostEntries, Predicate<Path> skipped) {
        places.add(Suppliers.memoize(() -> list(folder, DEEPEST, mostEntries, skipped)));
    }

    /** Takes the element that names a type. Throws {@link IOException} if different files are equally good. */
    Optional<Path> find(XmlNode user, NameScope scope) throws IOException {
        String name = StLexer.simpleName(user.get("Type"));
        Path from = Path.of(user.location().file());
        List<Path> namesakes = placesFor(from)
                .flatMap(place -> place.get(name).stream())
                .filter(file -> mayDefine(file.toString(), user))
                .distinct()
                .toList();
        // The package of a damaged file is not known. Reading it will say what is wrong.
        List<Path> meant = scope.meant(
                user.get("Type"),
                namesakes,
                file -> rootOf(file)
                        .map(root -> NameScope.of(root).qualify(name))
                        .orElse(""));
        boolean inOnePackage = meant.stream()
                        .map(file -> rootOf(file).map(root -> NameScope.of(root).own()))
                        .distinct()
                        .count()
                <= 1;
        if (!inOnePackage) {
            throw new IOException("its imports lead to %s; write its package"
                    .formatted(Joiner.on(" and ").join(meant)));
        }
        List<Path> best =
                best(name, file -> meant.contains(file) || (rootOf(file).isEmpty() && namesakes.contains(file)), from);
        for (Path other : best) {
            if (!best.stream().allMatch(this::isBuiltIn) && !areAlike(best.getFirst(), other)) {
                throw new IOException("it may be %s or %s; give the right one's folder with --library"
                        .formatted(best.getFirst(), other));
            }
        }
        return best.stream().findFirst();
    }

    /** Returns the elements of a file that name a type. */
    static List<XmlNode> usersIn(XmlNode root) {
        return root.subtree()
                .filter(element -> Set.of("FB", "SubApp", "AdapterDeclaration").contains(element.tag())
                        && !element.get("Type").isEmpty())
                .toList();
    }

    /** Copies of a file stand for each other only if the files that they lead to do, since each looks beside itself first. */
    private boolean areAlike(Path one, Path other) throws IOException {
        List<Path> pair = List.of(one, other);
        if (one.equals(other) || alike.containsKey(pair)) {
            return alike.getOrDefault(pair, true);
        }
        boolean same = Files.mismatch(one, other) < 0;
        // A type that contains itself is refused when it is read.
        alike.put(pair, same);
        if (same && nesting < Limit.NESTING.maximum()) {
            nesting++;
            try {
                List<Path> first = filesNamedBy(one);
                List<Path> second = filesNamedBy(other);
                same = first.size() == second.size();
                for (int index = 0; same && index < first.size(); index++) {
                    same = areAlike(first.get(index), second.get(index));
                }
            } catch (IOException _) {
                same = false;
            }
            nesting--;
        }
        alike.put(pair, same);
        return same;
    }

    private List<Path> filesNamedBy(Path file) throws IOException {
        List<Path> named = new ArrayList<>();
        for (XmlNode root : rootOf(file).stream().toList()) {
            for (XmlNode user : usersIn(root)) {
                find(user, NameScope.of(root)).ifPresent(named::add);
            }
            constantFiles(root).stream().filter(other -> !other.equals(file)).forEach(named::add);
        }
        return named;
    }

    /** Returns the key of the type that a file defines by its name, which for one of constants is {@link #CONSTANTS}. */
    static Optional<String> typeNamedBy(String file) {
        return Optional.of(FILE_NAME.matcher(file.substring(file.lastIndexOf('/') + 1)))
                .filter(Matcher::matches)
                .map(name -> name.group(2).equalsIgnoreCase("gcf") ? CONSTANTS : StLexer.upper(name.group(1)));
    }

    /** Only an adapter's type is an {@code .adp} file, and it may share its name with a block's. */
    static boolean mayDefine(String file, XmlNode user) {
        return StLexer.upper(file).endsWith(".ADP") == user.tag().equals("AdapterDeclaration");
    }

    /**
     * Returns the files of constants that declare a word of the file with this root. Of the files of one package and group, only
     * those count that would be taken for a type.
     */
    List<Path> constantFiles(XmlNode root) {
        Path user = Path.of(root.location().file());
        Set<String> names = root.subtree()
                .flatMap(BlockTypeSearch::texts)
                .flatMap(text -> WORD.matcher(StLexer.upper(text)).results())
                .map(MatchResult::group)
                .collect(Collectors.toSet());
        SetMultimap<String, Path> groups = LinkedHashMultimap.create();
        placesFor(user)
                .flatMap(place -> place.get(CONSTANTS).stream())
                .forEach(file -> rootOf(file)
                        .ifPresent(found -> groups.put(NameScope.of(found).qualify(found.get("Name")), file)));
        return groups.asMap().values().stream()
                .flatMap(group -> best(CONSTANTS, group::contains, user).stream())
                .filter(file -> rootOf(file).orElseThrow().within("GlobalConstants", "VarDeclaration").stream()
                        .anyMatch(constant -> names.contains(StLexer.upper(constant.get("Name")))))
                .toList();
    }

    /** Whether some file is of a package, or is a group of constants, with this full name. */
    boolean finds(String imported, Path user) {
        return placesFor(user)
                .flatMap(place -> place.values().stream())
                .flatMap(file -> rootOf(file).stream())
                .anyMatch(root -> NameScope.of(root).own().equals(imported)
                        || (root.tag().equals("GlobalConstants")
                                && NameScope.of(root).qualify(root.get("Name")).equals(imported)));
    }

    /** Returns the parts of an element that may name a constant. */
    private static Stream<String> texts(XmlNode element) {
        return Stream.concat(
                Stream.of("Text", "Condition", "Value", "InitialValue", "ArraySize")
                        .map(element::get),
                Stream.of(element.text())
                        .filter(_ -> element.tag().equals("ST") || element.tag().equals("Other")));
    }

    /** Returns the nearest of the wanted files in the first place that has one. */
    private List<Path> best(String name, Predicate<Path> wanted, Path user) {
        return placesFor(user)
                .map(place -> place.get(name).stream().filter(wanted).toList())
                .filter(found -> !found.isEmpty())
                .findFirst()
                .map(found -> nearest(found, user))
                .orElse(List.of());
    }

    private Stream<ListMultimap<String, Path>> placesFor(Path user) {
        return Stream.concat(Stream.of(filesBeside(user)), places.stream().map(Supplier::get));
    }

    private boolean isBuiltIn(Path file) {
        return rootOf(file).filter(BuiltInTypes::replaces).isPresent();
    }

    private Optional<XmlNode> rootOf(Path file) {
        return roots.computeIfAbsent(file, BlockTypeSearch::peek);
    }

    /** Returns the root of a file that may turn out not to be needed, and so may be damaged. */
    private static Optional<XmlNode> peek(Path file) {
        try (InputStream content = Files.newInputStream(file)) {
            return Optional.of(
                    new SourceFile(file.toString(), content.readNBytes(Limit.TEXT_BYTES.maximum())).blockXml());
        } catch (IOException | ModelException _) {
            return Optional.empty();
        }
    }

    private static List<Path> nearest(List<Path> files, Path user) {
        int most =
                files.stream().mapToInt(file -> sharedFolders(file, user)).max().orElse(0);
        return files.stream().filter(file -> sharedFolders(file, user) == most).toList();
    }

    private static int sharedFolders(Path one, Path other) {
        Path shared = one.toAbsolutePath().normalize().getParent();
        while (shared != null && !other.toAbsolutePath().normalize().startsWith(shared)) {
            shared = shared.getParent();
        }
        return shared == null ? 0 : shared.getNameCount();
    }

    private ListMultimap<String, Path> filesBeside(Path file) {
        return beside.computeIfAbsent(folderOf(file), folder -> list(folder, 1, Integer.MAX_VALUE, _ -> false));
    }

    private static Path folderOf(Path file) {
        return Optional.ofNullable(file.getParent()).orElse(Path.of("."));
    }

    /** Returns the files of types and constants in a folder and its subfolders, as far as a controller's own are searched. */
    static List<Path> filesBelow(Path folder) {
        return List.copyOf(list(folder, DEEPEST, MOST_OWN_ENTRIES, _ -> false).values());
    }

    /** It passes over what is hidden or cannot be read. */
    private static ListMultimap<String, Path> list(Path folder, int depth, int mostEntries, Predicate<Path> skipped) {
        List<Path> files = new ArrayList<>();
        try {
            Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), depth, new SimpleFileVisitor<>() {
                private int entries;

                @Override
                public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) {
                    boolean hidden = !inner.equals(folder)
                            && String.valueOf(inner.getFileName()).startsWith(".");
                    return hidden || skipped.test(inner) ? FileVisitResult.SKIP_SUBTREE : next();
                }

                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    if (attributes.isRegularFile() && !skipped.test(file)) {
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
        files.stream().sorted().forEach(file -> typeNamedBy(file.toString()).ifPresent(type -> byType.put(type, file)));
        return byType;
    }
}
