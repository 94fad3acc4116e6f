package org.reachline.cli.checking;

import java.nio.file.Path;

/** Checks models side by side, with the same options. */
public interface Checks extends AutoCloseable {
    /** Starts on a file without blocking. Whatever is wrong with the file is told in its result. */
    Ticket start(Path model);

    @Override
    void close();
}
