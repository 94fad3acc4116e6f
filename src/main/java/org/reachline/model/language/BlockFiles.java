package org.reachline.model.language;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Property;
import org.reachline.model.language.iec.BlockReader;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.files.FileSchema;
import org.reachline.model.language.iec.files.NameScope;
import org.reachline.model.language.iec.files.TypeFiles;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;
import org.reachline.model.language.syntax.FileParser;
import org.reachline.model.language.syntax.NameScan;
import org.reachline.model.language.syntax.Statement;

/** Reads the controllers among the files of {@link Sources}. Not thread-safe. */
final class BlockFiles implements TypeFiles {
    /** A command reads its model several times. */
    private static final Cache<Reading, List<Statement>> RECENT =
            CacheBuilder.newBuilder().maximumSize(4).softValues().build();

    private record Reading(Sources sources, String file, BlockOptions options) {}

    private final Sources sources;
    private final FileIndex files;
    private final Map<String, XmlNode> roots = new HashMap<>();
    private final Map<String, NameScope> scopes = new HashMap<>();

    /** The model's {@code .tnces} files, by name. */
    private final Map<String, byte[]> texts = new HashMap<>();

    BlockFiles(FileIndex files) {
        this.sources = files.sources();
        this.files = files;
    }

    /** Returns the key of the link that leads to the file of an element's type. */
    static String linkOf(XmlNode user) {
        return "%s<%s %s>".formatted(user.location().file(), user.tag(), StLexer.upper(user.get("Type")));
    }

    /** Returns the key of a link to a file whose constants the file of an element may name. Their numbers have no gap. */
    static String linkOfConstants(XmlNode user, int number) {
        return user.location().file() + "<constants " + number + ">";
    }

    /** Returns the key of a link that says that a package or group, which the file of an element imports whole, was found. It leads back to that file. */
    static String linkOfImport(XmlNode user, String imported) {
        return user.location().file() + "<import " + imported + ">";
    }

    /** Parses one of the model's texts, and keeps it to see what it names in the controllers. */
    List<Statement> parse(String file, byte[] text) {
        texts.put(file, text);
        return FileParser.parse(file, text);
    }

    /** Returns the controllers that a model in text imports, each with its options. */
    Map<SourceFile, List<String>> importedControllers() {
        Map<SourceFile, List<String>> controllers = new LinkedHashMap<>();
        if (!files.main().isXml()
                && sources.files().keySet().stream()
                        .flatMap(name -> files.find(name).stream())
                        .anyMatch(SourceFile::isXml)) {
            new ImportWalk(files::imported, this::parse).walk(files.main(), _ -> {}, controllers::put);
        }
        return controllers;
    }

    List<Statement> asModel(SourceFile file) {
        return read(file, sources.asked().blockOptions(), BlockReader::asModel);
    }

    List<Statement> asModule(SourceFile file, List<String> options, @Nullable ClockUnit unit) {
        return read(file, options, reader -> {
            for (String type : new BlockOptions(options).values(BlockOptions.Kind.IO)) {
                if (!IoTypes.isKnown(type, sources)) {
                    throw rootOf(file).error(IoTypes.unknown(type));
                }
            }
            return reader.asModule(unit);
        });
    }

    private List<Statement> read(SourceFile file, List<String> options, Function<BlockReader, List<Statement>> form) {
        Reading reading = new Reading(sources.withAgainst(null), file.name(), new BlockOptions(options));
        List<Statement> statements = RECENT.getIfPresent(reading);
        if (statements == null) {
            statements = List.copyOf(form.apply(new BlockReader(rootOf(file), this, reading.options(), scanNames())));
            RECENT.put(reading, statements);
        }
        return statements;
    }

    NameScan scanNames() {
        NameScan names = new NameScan();
        texts.forEach(names::add);
        Optional.ofNullable(sources.asked().query())
                .ifPresent(query -> names.add(Property.QUERY, query.getBytes(StandardCharsets.UTF_8)));
        return names;
    }

    /** Files that were sent without links are found by their names. */
    @Override
    public Optional<XmlNode> typeOf(XmlNode user) {
        String linked = sources.links().get(linkOf(user));
        requireSound(linked, user, "the type " + user.get("Type"));
        String type = StLexer.simpleName(user.get("Type"));
        if (type.isEmpty()) {
            return Optional.empty();
        }
        List<XmlNode> found = scopeOf(user)
                .meant(
                        user.get("Type"),
                        rootsOf((linked != null ? Stream.of(linked) : named(type).stream())
                                .filter(name -> BlockTypeSearch.mayDefine(name, user))),
                        root -> NameScope.of(root).qualify(type));
        if (found.size() > 1) {
            throw user.error("the type " + user.get("Type") + " may be "
                    + found.stream().map(root -> root.location().file()).collect(Collectors.joining(" or ")));
        }
        return found.stream().findFirst();
    }

    @Override
    public List<XmlNode> constantsFor(XmlNode user) {
        List<String> linked = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> sources.links().get(linkOfConstants(user, number)))
                .takeWhile(Objects::nonNull)
                .toList();
        linked.forEach(link -> requireSound(link, user, "the global constants"));
        return rootsOf((linked.isEmpty() ? named(BlockTypeSearch.CONSTANTS) : linked).stream());
    }

    private static void requireSound(@Nullable String link, XmlNode user, String what) {
        if (link != null && link.startsWith(ImportPaths.FAULT)) {
            throw user.error("cannot read " + what + ": " + link.substring(ImportPaths.FAULT.length()));
        }
    }

    @Override
    public boolean isFound(String imported, XmlNode user) {
        return sources.links().containsKey(linkOfImport(user, imported));
    }

    @Override
    public NameScope scopeOf(XmlNode user) {
        return scopes.computeIfAbsent(
                user.location().file(),
                name -> NameScope.of(rootOf(files.find(name).orElseThrow())));
    }

    private List<XmlNode> rootsOf(Stream<String> names) {
        return names.flatMap(name -> files.find(name).stream())
                .map(this::rootOf)
                .toList();
    }

    private List<String> named(String type) {
        return sources.files().keySet().stream()
                .filter(name -> BlockTypeSearch.typeNamedBy(name).equals(Optional.of(type)))
                .toList();
    }

    XmlNode rootOf(SourceFile file) {
        return roots.computeIfAbsent(file.name(), _ -> FileSchema.checked(file.blockXml()));
    }
}
