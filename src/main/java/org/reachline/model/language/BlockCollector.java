package org.reachline.model.language;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.st.StLexer;

/**
 * Loads the types and global constants that one controller may need, and links each type's name to its file. What is missing or
 * damaged is only reported when the model is read, and only if it is used. Use once.
 */
final class BlockCollector {
    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{N}_]+");

    private final Loader loader;
    private final Map<String, String> links;
    private final BlockTypeSearch search;
    private final Set<String> seen = new HashSet<>();
    private final Queue<SourceFile> pending = new ArrayDeque<>();

    /** Those of all files so far, in upper case. */
    private final Set<String> words = new HashSet<>();

    /** Adds a file to the model's. */
    interface Loader {
        SourceFile load(Path path) throws IOException;
    }

    BlockCollector(SourceFile controller, List<Path> libraries, Loader loader, Map<String, String> links) {
        this.loader = loader;
        this.links = links;
        search = new BlockTypeSearch(Path.of(controller.name()), libraries);
        add(controller);
    }

    void collect() {
        drain();
        Map<Path, XmlNode> unused = new LinkedHashMap<>();
        search.constantFiles().forEach(file -> BlockTypeSearch.peek(file).ifPresent(root -> unused.put(file, root)));
        for (int before = -1; before != unused.size(); drain()) {
            before = unused.size();
            unused.entrySet().removeIf(file -> loadIfNamed(file.getKey(), file.getValue()));
        }
    }

    private boolean loadIfNamed(Path path, XmlNode constants) {
        if (constants.within("GlobalConstants", "VarDeclaration").stream()
                .noneMatch(constant -> words.contains(StLexer.upper(constant.get("Name"))))) {
            return false;
        }
        try {
            add(loader.load(path));
        } catch (IOException e) {
            throw ModelException.unreadable(path.toString(), String.valueOf(e.getMessage()));
        }
        return true;
    }

    private void add(SourceFile file) {
        if (seen.add(file.name())) {
            pending.add(file);
        }
    }

    private void drain() {
        while (!pending.isEmpty()) {
            XmlNode root;
            try {
                root = pending.remove().blockXml();
            } catch (ModelException _) {
                continue;
            }
            root.subtree().forEach(this::visit);
        }
    }

    private void visit(XmlNode element) {
        Stream.of("Text", "Condition", "Value", "InitialValue", "ArraySize")
                .map(element::get)
                .forEach(this::addWords);
        if (element.tag().equals("ST") || element.tag().equals("Other")) {
            addWords(element.text());
        }
        String link = BlockFiles.linkOf(element);
        if (Set.of("FB", "SubApp", "AdapterDeclaration").contains(element.tag())
                && !element.get("Type").isEmpty()
                && !links.containsKey(link)) {
            try {
                Optional<Path> path = search.find(
                        element.get("Type"), Path.of(element.location().file()));
                if (path.isPresent()) {
                    SourceFile file = loader.load(path.get());
                    links.put(link, file.name());
                    add(file);
                }
            } catch (IOException e) {
                links.put(link, ImportPaths.FAULT + e.getMessage());
            }
        }
    }

    private void addWords(String text) {
        WORD.matcher(StLexer.upper(text)).results().map(MatchResult::group).forEach(words::add);
    }
}
