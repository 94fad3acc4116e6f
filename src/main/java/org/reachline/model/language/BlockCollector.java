package org.reachline.model.language;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.iec.files.NameScope;
import org.reachline.model.language.iec.files.XmlNode;

/**
 * Loads the types and global constants that one controller may need, and links each name in a file to the file that it means. What is missing or
 * damaged is only reported when the model is read, and only if it is used. Use once.
 */
final class BlockCollector {
    private final Loader loader;
    private final Map<String, String> links;
    private final BlockTypeSearch search;
    private final Set<String> seen = new HashSet<>();
    private final Set<String> sought = new HashSet<>();
    private final Queue<SourceFile> pending = new ArrayDeque<>();

    /** Adds a file to the model's. */
    interface Loader {
        SourceFile load(Path path) throws IOException;
    }

    BlockCollector(SourceFile controller, Libraries libraries, Loader loader, Map<String, String> links) {
        this.loader = loader;
        this.links = links;
        search = new BlockTypeSearch(Path.of(controller.name()), libraries);
        add(controller);
    }

    void collect() {
        while (!pending.isEmpty()) {
            XmlNode root;
            try {
                root = pending.remove().blockXml();
            } catch (ModelException _) {
                continue;
            }
            NameScope scope = NameScope.of(root);
            BlockTypeSearch.usersIn(root).forEach(user -> linkType(user, scope));
            linkConstants(root);
        }
    }

    private void add(SourceFile file) {
        if (seen.add(file.name())) {
            pending.add(file);
        }
    }

    private void link(String key, Path path) throws IOException {
        SourceFile file = loader.load(path);
        links.put(key, file.name());
        add(file);
    }

    private void linkType(XmlNode user, NameScope scope) {
        String key = BlockFiles.linkOf(user);
        if (links.containsKey(key) || !sought.add(key)) {
            return;
        }
        try {
            Optional<Path> path = search.find(user, scope);
            if (path.isPresent()) {
                link(key, path.get());
            }
        } catch (IOException e) {
            links.put(key, ImportPaths.FAULT + e.getMessage());
        }
    }

    private void linkConstants(XmlNode root) {
        if (links.containsKey(BlockFiles.linkOfConstants(root, 0))) {
            return;
        }
        List<Path> files;
        try {
            files = search.constantFiles(root);
        } catch (IOException e) {
            links.put(BlockFiles.linkOfConstants(root, 0), ImportPaths.FAULT + e.getMessage());
            return;
        }
        for (String imported : NameScope.of(root).importedWhole()) {
            if (!files.isEmpty()
                    && search.finds(imported, Path.of(root.location().file()))) {
                links.put(
                        BlockFiles.linkOfImport(root, imported), root.location().file());
            }
        }
        for (int index = 0; index < files.size(); index++) {
            try {
                link(BlockFiles.linkOfConstants(root, index), files.get(index));
            } catch (IOException e) {
                throw ModelException.unreadable(files.get(index).toString(), String.valueOf(e.getMessage()));
            }
        }
    }
}
