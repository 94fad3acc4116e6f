package org.reachline.language;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.reachline.language.diagnostic.Limit;
import org.reachline.language.diagnostic.ModelException;
import org.reachline.language.pnml.PnmlReader;
import org.reachline.language.syntax.FileParser;
import org.reachline.language.syntax.Name;
import org.reachline.language.text.ModelBuilder;
import org.reachline.language.text.OpenInput;
import org.reachline.model.Location;
import org.reachline.model.Model;

/**
 * Reads {@code .tnces} and PNML models, plain or gzipped. Whatever the bytes, the result is a model that obeys every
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
        Limit.FILES.check(sources.files().size(), sources.main());
        Limit.STORED_BYTES.check(
                sources.files().values().stream()
                        .mapToLong(bytes -> bytes.length)
                        .sum(),
                sources.main());
        SourceFile main = find(sources, sources.main())
                .orElseThrow(() -> new ModelException(sources.main(), "the main file is not among the model's files"));
        if (main.length(1) == 0) {
            throw new ModelException(new Location(main.name(), 1, 1), "the file is empty");
        }
        return main.isXml() ? new ParsedModel(readPnml(main), List.of()) : readText(sources, main);
    }

    private static Model readPnml(SourceFile file) {
        // Unpacking twice costs little, and refuses a bomb before any of it is parsed.
        Limit.XML_BYTES.check(file.length(Limit.XML_BYTES.maximum() + 1), file.name());
        return file.read(content -> PnmlReader.read(file.name(), content));
    }

    private static ParsedModel readText(Sources sources, SourceFile main) {
        ModelBuilder builder = new ModelBuilder();
        new ImportWalk(path -> imported(sources, path), FileParser::parse).walk(main, builder::add);
        List<OpenInput> openInputs = new ArrayList<>();
        Model model = builder.build(main.name(), openInputs::add);
        return new ParsedModel(model, openInputs);
    }

    private static SourceFile imported(Sources sources, Name path) {
        String importer = path.location().file();
        String name = sources.links()
                .getOrDefault(ImportPaths.join(importer, path.text()), ImportPaths.resolve(importer, path.text()));
        return find(sources, name)
                .orElseThrow(() -> path.error("cannot import " + path + ": it is not among the model's files"));
    }

    private static Optional<SourceFile> find(Sources sources, String name) {
        return Optional.ofNullable(sources.files().get(name)).map(bytes -> new SourceFile(name, bytes));
    }
}
