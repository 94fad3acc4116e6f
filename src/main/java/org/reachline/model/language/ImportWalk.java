package org.reachline.model.language;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Statement;

/** Visits the statements of a file and its imports, each file once and where it is first imported. Use once. */
final class ImportWalk {
    private final Importer importer;
    private final BiFunction<String, byte[], List<Statement>> parser;
    private final LimitedTotal textBytes = new LimitedTotal(Limit.TEXT_BYTES);

    /** Finds the file that an import means, or throws {@link ModelException}. Equal names mean the same file. */
    interface Importer {
        SourceFile open(Name path);
    }

    ImportWalk(Importer importer, BiFunction<String, byte[], List<Statement>> parser) {
        this.importer = importer;
        this.parser = parser;
    }

    /** An imported file of IEC 61499 has no statements. It goes to the other visitor, with the options of its import. */
    void walk(SourceFile main, Consumer<Statement> visitor, BiConsumer<SourceFile, List<String>> controllers) {
        Map<String, List<String>> visited = new HashMap<>(Map.of(main.name(), List.of()));
        Deque<Statement> pending = new ArrayDeque<>(parse(main));
        while (!pending.isEmpty()) {
            Statement statement = pending.pop();
            visitor.accept(statement);
            if (statement instanceof Statement.Import(Name path, List<String> options)) {
                SourceFile file = importer.open(path);
                List<String> earlier = visited.putIfAbsent(file.name(), options);
                Limit.FILES.check(visited.size(), path.location());
                if (earlier != null) {
                    if (!earlier.equals(options)) {
                        throw path.error(path + " has been imported before, with other options");
                    }
                } else if (file.isFunctionBlock()) {
                    controllers.accept(file, options);
                } else if (file.isXml()) {
                    throw path.error("cannot import " + path
                            + ": it is XML, and only .tnces files can be imported, and those of IEC 61499");
                } else if (file.length(1) == 0
                        && BlockTypeSearch.FILE_NAME.matcher(file.name()).matches()) {
                    throw path.error("cannot import " + path + ": the file is empty");
                } else if (!options.isEmpty()) {
                    throw path.error("only a file of IEC 61499 is imported with options");
                } else {
                    parse(file).reversed().forEach(pending::push);
                }
            }
        }
    }

    private List<Statement> parse(SourceFile file) {
        byte[] text = file.firstBytes(Limit.TEXT_BYTES.maximum() + 1);
        textBytes.spend(text.length, new Location(file.name(), 0, 0));
        return parser.apply(file.name(), text);
    }
}
