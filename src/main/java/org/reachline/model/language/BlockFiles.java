package org.reachline.model.language;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.Property;
import org.reachline.model.language.iec.BlockReader;
import org.reachline.model.language.iec.files.BlockOptions;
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

    /** The model's {@code .tnces} files, by name. */
    private final Map<String, byte[]> texts = new HashMap<>();

    BlockFiles(FileIndex files) {
        this.sources = files.sources();
        this.files = files;
    }

    /** Returns the key of the link that leads to the file of an element's type. */
    static String linkOf(XmlNode user) {
        return ImportPaths.join(user.location().file(), "<type " + StLexer.upper(user.get("Type")) + ">");
    }

    /** Parses one of the model's texts, and keeps it to see what it names in the controllers. */
    List<Statement> parse(String file, byte[] text) {
        texts.put(file, text);
        return FileParser.parse(file, text);
    }

    List<Statement> asModel(SourceFile file) {
        return read(file, sources.asked().blockOptions(), BlockReader::asModel);
    }

    List<Statement> asModule(SourceFile file, List<String> options, @Nullable ClockUnit unit) {
        return read(file, options, reader -> reader.asModule(unit));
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

    private NameScan scanNames() {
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
        if (linked != null && linked.startsWith(ImportPaths.FAULT)) {
            throw user.error(
                    "cannot read the type " + user.get("Type") + ": " + linked.substring(ImportPaths.FAULT.length()));
        }
        List<String> names = linked != null ? List.of(linked) : named(StLexer.simpleName(user.get("Type")), false);
        if (names.size() > 1) {
            throw user.error("the type " + user.get("Type") + " may be " + String.join(" or ", names));
        }
        return names.stream().findFirst().flatMap(files::find).map(this::rootOf);
    }

    @Override
    public List<XmlNode> constantFiles() {
        return named("", true).stream()
                .flatMap(name -> files.find(name).stream())
                .map(this::rootOf)
                .toList();
    }

    /** Returns the files of a type, or else all of constants. */
    private List<String> named(String type, boolean ofConstants) {
        return sources.files().keySet().stream()
                .filter(name -> {
                    Matcher parts = BlockTypeSearch.FILE_NAME.matcher(name.substring(name.lastIndexOf('/') + 1));
                    return parts.matches()
                            && parts.group(2).equalsIgnoreCase("gcf") == ofConstants
                            && (ofConstants || parts.group(1).equalsIgnoreCase(type));
                })
                .toList();
    }

    private XmlNode rootOf(SourceFile file) {
        return roots.computeIfAbsent(file.name(), _ -> file.blockXml());
    }
}
