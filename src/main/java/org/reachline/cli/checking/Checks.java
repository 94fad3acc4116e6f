package org.reachline.cli.checking;

import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.reachline.model.language.Libraries;
import org.reachline.model.language.Sources;

/** Checks models side by side, with the same options. */
public interface Checks extends AutoCloseable {
    /** Starts on the files that a supplier reads, without blocking. Whatever is wrong with them is told in the result. */
    Ticket start(String name, Supplier<Sources> files);

    /** Reads a model's files as these checks need them. */
    Sources collect(Path model, Libraries libraries);

    /** Returns the web page that shows these checks, if there is one. */
    default Optional<URI> page() {
        return Optional.empty();
    }

    @Override
    void close();
}
