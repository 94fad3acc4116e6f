package org.reachline.model.language;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClaimScope;
import org.reachline.model.ClockUnit;
import org.reachline.model.Diagram;
import org.reachline.model.InstancePaths;
import org.reachline.model.Location;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.diagnostic.Spelling;
import org.reachline.model.language.expansion.ExpandedText;
import org.reachline.model.language.pnml.FormulaReader;
import org.reachline.model.language.pnml.PnmlReader;
import org.reachline.model.language.syntax.Declaration;
import org.reachline.model.language.syntax.Statement;
import org.reachline.model.language.text.ControllerOutline;
import org.reachline.model.language.text.Definitions;
import org.reachline.model.language.text.ModelBuilder;
import org.reachline.model.language.text.PropertyResolver;

/**
 * Reads {@code .tnces}, PNML and IEC 61499 models, plain or gzipped. Whatever the bytes, the result is a model that obeys every
 * rule of the language, or a {@link ModelException}. Thread-safe.
 */
public final class ModelReader {
    private ModelReader() {}

    public static Model read(Path main) {
        return read(Sources.collect(main));
    }

    public static Model read(Sources sources) {
        return parse(sources).model();
    }

    public static ParsedModel parse(Sources sources) {
        ParsedModel whole = parseWhole(sources);
        List<String> only = sources.asked().only();
        return only.isEmpty() ? whole : new Selection(whole, only, sources.main()).confinedModel();
    }

    private static ParsedModel parseWhole(Sources sources) {
        Limit.FILES.check(sources.files().size(), sources.main());
        Limit.STORED_BYTES.check(
                sources.files().values().stream()
                        .mapToLong(bytes -> bytes.length)
                        .sum(),
                sources.main());
        FileIndex files = new FileIndex(sources);
        SourceFile main = files.main();
        if (main.length(1) == 0) {
            throw new ModelException(new Location(main.name(), 1, 1), "the file is empty");
        }
        Questions questions = sources.asked();
        String query = questions.query();
        String formulas = questions.formulas();
        if (!questions.blockOptions().isEmpty() && !main.isFunctionBlock()) {
            throw new ModelException(
                    main.name(),
                    "this is no file of IEC 61499; give an imported one its options as in: import \"X.fbt\" with range \"CV=0..10\"");
        }
        if (!main.isNet()) {
            if (formulas != null) {
                throw new ModelException(
                        main.name(), "a formula file needs a PNML net; give this model its own properties");
            }
            return readText(files, main, questions, UnaryOperator.identity());
        }
        if (!questions.settings().isEmpty()) {
            throw new ModelException(main.name(), "a PNML net has no constants that could be set");
        }
        PnmlReader.ReadNet net = readPnml(main, questions);
        List<Property> properties = List.of();
        if (query != null) {
            properties = List.of(new PropertyResolver(net.model())
                    .query(
                            ExpandedText.queryAbout(net.model().configurations().getFirst(), query),
                            ClaimScope.WHOLE_GRAPH));
        } else if (formulas != null) {
            SourceFile file = files.find(formulas)
                    .orElseThrow(() -> new ModelException(formulas, "the formula file is not among the model's files"));
            properties = readFormulas(file, net.model());
        }
        return new ParsedModel(net.model(), properties, net.unread());
    }

    /** Whether the files parse and declare something, but neither have nor need a configuration: they are there to be imported. */
    public static boolean isLibrary(Sources sources) {
        return declaresOnlyOtherThan(ModelReader::concernsConfiguration, sources);
    }

    /** Whether the files parse and declare something, but no configuration. */
    public static boolean lacksConfiguration(Sources sources) {
        return declaresOnlyOtherThan(Statement.Configuration.class::isInstance, sources);
    }

    /** The test accepts at least all configurations. */
    private static boolean declaresOnlyOtherThan(Predicate<Statement> unwanted, Sources sources) {
        FileIndex files = new FileIndex(sources);
        SourceFile main = files.main();
        if (main.isXml() || surelyConfigures(main)) {
            return false;
        }
        List<Statement> statements = statements(files, main);
        return !statements.isEmpty() && !hasAny(statements, unwanted);
    }

    private static boolean hasAny(List<Statement> statements, Predicate<Statement> wanted) {
        return statements.stream()
                .anyMatch(statement -> statement instanceof Statement.Block block
                        ? hasAny(block.body(), wanted)
                        : wanted.test(statement));
    }

    private static boolean concernsConfiguration(Statement statement) {
        return statement instanceof Statement.Configuration
                || statement instanceof Statement.Switch
                || (statement instanceof Statement.Plain line && line.needsConfiguration());
    }

    /** Whether these files, which must have been read before, are read as a PNML net. */
    public static boolean isNet(Sources sources) {
        return new FileIndex(sources).main().isNet();
    }

    /** Whether a regular file starts like a PNML net, plain or gzipped. */
    public static boolean looksLikeNet(Path file) throws IOException {
        return prologueOf(file).startsLikeNet();
    }

    /** Whether a regular file starts with something else than IEC 61499, and is not just blank. */
    public static boolean looksUnlikeBlock(Path file) throws IOException {
        return prologueOf(file).startsUnlikeBlock();
    }

    private static SourceFile prologueOf(Path file) throws IOException {
        try (InputStream content = Files.newInputStream(file)) {
            return new SourceFile(file.toString(), content.readNBytes(SourceFile.PROLOGUE_BYTES));
        }
    }

    public static Definitions definitions(Sources sources) {
        FileIndex files = new FileIndex(sources);
        SourceFile main = files.main();
        return main.isNet()
                ? Definitions.ofNet(
                        readPnml(main, sources.asked()).model().configurations().getFirst())
                : Definitions.of(expansion(files, main, sources.asked()).declarations());
    }

    /** Draws a module or a configuration, or else the initial one. A PNML net is drawn whole. */
    public static Diagram diagram(Sources sources, @Nullable String module, @Nullable String configuration) {
        FileIndex files = new FileIndex(sources);
        SourceFile main = files.main();
        if (main.isNet()) {
            if (module != null || configuration != null) {
                throw new ModelException(main.name(), "a PNML net is drawn whole, so name no module or configuration");
            }
            return Diagram.ofPlainNet(read(sources).configurations().getFirst());
        }
        ModelBuilder builder = new ModelBuilder();
        expansion(files, main, sources.asked()).declarations().forEach(builder::add);
        Model model = builder.build(main.name());
        String name = module != null
                ? module
                : Objects.requireNonNullElse(
                        configuration,
                        model.configurations().get(model.initial()).name());
        return builder.diagram(module != null, InstancePaths.normalized(name), main.name());
    }

    /** Returns the names of the constants that a model's files declare. */
    public static Set<String> constantNames(Sources sources) {
        FileIndex files = new FileIndex(sources);
        if (files.main().isNet()) {
            return Set.of();
        }
        List<Statement> statements = statements(files, files.main());
        return new ExpandedText(statements, SetConstants.inUnits(sources.asked(), statements, sources.main()))
                .constantNames();
    }

    /** Returns the values that are set for a model's constants, in its unit. Those that are times are left out if the model is invalid. */
    public static Map<String, Integer> setConstants(Sources sources) {
        Questions asked = sources.asked();
        try {
            if (asked.times().isEmpty() || isNet(sources)) {
                return asked.constants();
            }
            FileIndex files = new FileIndex(sources);
            return SetConstants.inUnits(asked, statements(files, files.main()), sources.main());
        } catch (ModelException toldByItsCheck) {
            return asked.constants();
        }
    }

    /** Returns the unit that a model's files declare, if any. */
    public static @Nullable ClockUnit unit(Sources sources) {
        FileIndex files = new FileIndex(sources);
        return files.main().isNet() ? null : new ExpandedText(statements(files, files.main()), Map.of()).unit();
    }

    private static List<Statement> statements(FileIndex files, SourceFile main) {
        BlockFiles blocks = new BlockFiles(files);
        if (main.isFunctionBlock()) {
            return blocks.asModel(main);
        }
        List<Statement> statements = new ArrayList<>();
        Map<SourceFile, List<String>> controllers = new LinkedHashMap<>();
        new ImportWalk(files::imported, blocks::parse).walk(main, statements::add, controllers::put);
        ClockUnit unit = controllers.isEmpty() ? null : new ExpandedText(statements, Map.of()).unit();
        controllers.forEach((file, options) -> statements.addAll(blocks.asModule(file, options, unit)));
        return statements;
    }

    /** Reads all files, with other values for some constants than their text gives. */
    private static ExpandedText expansion(FileIndex files, SourceFile main, Questions asked) {
        List<Statement> statements = statements(files, main);
        Map<String, Integer> values = SetConstants.inUnits(asked, statements, main.name());
        ExpandedText expansion = new ExpandedText(statements, values);
        Set<String> constants = expansion.constantNames();
        for (String name : values.keySet()) {
            if (!constants.contains(name)) {
                throw new ModelException(
                        main.name(),
                        "cannot set '%s': the model has no such constant%s"
                                .formatted(
                                        Excerpts.of(name, Limit.NAME_LENGTH.maximum()),
                                        Spelling.suggestion(name, constants)));
            }
        }
        return expansion;
    }

    private static PnmlReader.ReadNet readPnml(SourceFile file, Questions questions) {
        return readXml(file, content -> PnmlReader.read(file.name(), content, questions.ignoreToolData()));
    }

    private static List<Property> readFormulas(SourceFile file, Model net) {
        return readXml(file, content -> FormulaReader.read(file.name(), content, net));
    }

    private static <T> T readXml(SourceFile file, SourceFile.ContentReader<T> reader) {
        // Unpacking twice costs little, and refuses a bomb before any of it is parsed.
        Limit.XML_BYTES.check(file.length(Limit.XML_BYTES.maximum() + 1), file.name());
        return file.read(reader);
    }

    /** Reads a valid model that is no PNML net, with the {@link ControllerOutline} in the place of each controller. */
    public static ParsedModel outline(Sources sources) {
        FileIndex files = new FileIndex(sources);
        return readText(
                files,
                files.main(),
                sources.asked(),
                declaration -> declaration instanceof Declaration.ModuleType module
                        ? ControllerOutline.of(module)
                        : declaration);
    }

    private static ParsedModel readText(
            FileIndex files, SourceFile main, Questions questions, UnaryOperator<Declaration> form) {
        ModelBuilder builder = new ModelBuilder();
        ExpandedText expansion = expansion(files, main, questions);
        expansion.declarations().stream().map(form).forEach(builder::add);
        Model model = builder.build(main.name());
        String query = questions.query();
        return new ParsedModel(
                model,
                builder.openInputs(),
                builder.requiredEvents(),
                builder.unkeptInstances(),
                builder.droppedInvariants(),
                builder.bases(),
                builder.guardHashes(),
                builder.findingRules(),
                builder.properties(model, query == null ? null : expansion.query(query)),
                builder.outputReadings(),
                builder.assumptions(),
                expansion.idleLines(),
                List.of());
    }

    /** Saves parsing nearly every model. The word is reserved, and neither a comment nor a string starts with it. */
    private static boolean surelyConfigures(SourceFile file) {
        return new String(file.firstBytes(Limit.TEXT_BYTES.maximum()), StandardCharsets.ISO_8859_1)
                .contains("\nconfiguration ");
    }
}
