package org.reachline.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;

/** What the nemesis did, timed like the nodes' logs. */
record FaultLog(Path file) {
    /** Returns the line that it wrote. */
    String note(String event) throws IOException {
        String line = Instant.now() + " " + event;
        Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        return line;
    }
}
