package org.reachline.cli;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.reachline.catalog.RecoveryNote;
import org.reachline.platform.store.DurableFiles;

/** A {@link RecoveryNote} in a file. One that cannot be written holds up no recovery, which the clock then ranks alone. */
record RecoveryFile(Path file, PrintWriter err) implements RecoveryNote {
    private static final int VERSION = 1;
    private static final JsonMapper JSON = new JsonMapper();

    private record Content(int version, long generation) {}

    @Override
    public long read() throws IOException {
        try {
            return Files.exists(file)
                    ? JSON.readValue(Files.readAllBytes(file), Content.class).generation()
                    : 0;
        } catch (JacksonException e) {
            throw new IOException(file + " is damaged; delete it, and run this again", e);
        }
    }

    @Override
    public void write(long generation) {
        try {
            DurableFiles.write(file, JSON.writeValueAsBytes(new Content(VERSION, generation)));
        } catch (IOException e) {
            err.println("reachline: could not note this recovery in " + file);
        }
    }
}
