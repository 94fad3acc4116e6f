package org.reachline.cli;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.reachline.model.language.iec.files.BlockOptions;
import org.reachline.model.language.iec.files.NameScope;
import org.reachline.model.language.iec.files.TypeFiles;
import org.reachline.model.language.iec.files.XmlNode;
import org.reachline.model.language.iec.network.Controller;

/** Gives a test the blocks of a controller, whose types are in one folder and have no packages. */
record BlockFolder(Path folder) implements TypeFiles {
    Controller controller(Path file, List<String> options) {
        return Controller.of(read(file), this, new BlockOptions(options));
    }

    private static XmlNode read(Path file) {
        try (InputStream content = Files.newInputStream(file)) {
            return XmlNode.read(file.toString(), content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<XmlNode> typeOf(XmlNode user) {
        return Optional.of(folder.resolve(user.get("Type") + ".fbt"))
                .filter(Files::exists)
                .map(BlockFolder::read);
    }

    @Override
    public List<XmlNode> constantsFor(XmlNode user) {
        return List.of();
    }

    @Override
    public boolean isFound(String imported, XmlNode user) {
        return false;
    }

    @Override
    public NameScope scopeOf(XmlNode user) {
        return new NameScope("", List.of());
    }
}
