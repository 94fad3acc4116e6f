package org.reachline.model.language;

import com.google.common.base.Joiner;
import com.google.common.base.Suppliers;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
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
    private final TypeRivals rivals;
    private int nesting;

    /** The files in each place to look, by their types' names. */
    private final List<Supplier<ListMultimap<String, Path>>> places = new ArrayList<>();

    BlockTypeSearch(Path controller, Libraries libraries) {
        rivals = new TypeRivals(libraries);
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
        Function<Path, String> qualified = file ->
                rootOf(file).map(root -> NameScope.of(root).qualify(name)).orElse("");
        List<Path> meant = scope.meant(user.get("Type"), namesakes, qualified);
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
        for (Path file : best) {
            requireUnrivalled(
                    name,
                    file,
                    from,
                    rival -> mayDefine(rival.toString(), user)
                            && !(isBuiltIn(file) && isBuiltIn(rival))
                            && (rootOf(rival).isEmpty()
                                    || !scope.meant(user.get("Type"), List.of(rival), qualified)
                                            .isEmpty()));
        }
        return best.stream().findFirst();
    }

    /** A file beside its user belongs to the same model, unless the user is one of several copies. */
    private void requireUnrivalled(String name, Path file, Path user, Predicate<Path> wanted) throws IOException {
        if (rivals.isOwn(file)) {
            return;
        }
        List<ListMultimap<String, Path>> searched =
                places.stream().map(Supplier::get).toList();
        if (folderOf(file).equals(folderOf(user))
                && typeNamedBy(user.toString()).stream()
                        .allMatch(type ->
                                rivals.of(type, user, _ -> true, searched).isEmpty())) {
            return;
        }
        List<Path> found = rivals.of(name, file, wanted, searched);
        if (found.isEmpty() && BuiltInTypes.has(name) && !isBuiltIn(file) && rivals.isOthers(file)) {
            throw new IOException(
                    "cannot tell whether this model takes the built-in one or %s; put the right file beside the controller"
                            .formatted(file));
        }
        for (Path rival : found) {
            if (TypeRivals.differ(file, rival)) {
                throw new IOException(
                        "cannot tell whether this model takes it from %s or from %s; give each model's own folder with --library, or put the right file beside the controller"
                                .formatted(folderOf(file), folderOf(rival)));
            }
        }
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
    List<Path> constantFiles(XmlNode root) throws IOException {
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
        List<Path> files = groups.asMap().values().stream()
                .flatMap(group -> best(CONSTANTS, group::contains, user).stream())
                .filter(file -> !Collections.disjoint(constantsOf(file), names))
                .toList();
        for (Path file : files) {
            Set<String> used = Sets.intersection(constantsOf(file), names);
            requireUnrivalled(
                    CONSTANTS,
                    file,
                    user,
                    rival -> !files.contains(rival) && !Collections.disjoint(constantsOf(rival), used));
        }
        return files;
    }

    private Set<String> constantsOf(Path file) {
        return rootOf(file).stream()
                .flatMap(root -> root.within("GlobalConstants", "VarDeclaration").stream())
                .map(constant -> StLexer.upper(constant.get("Name")))
                .collect(Collectors.toSet());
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
    static ListMultimap<String, Path> filesBelow(Path folder, Predicate<Path> skipped) {
        return list(folder, DEEPEST, MOST_OWN_ENTRIES, skipped);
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
