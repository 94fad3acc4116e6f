package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryFileTest {
    private final StringWriter err = new StringWriter();

    @TempDir
    Path folder;

    @Test
    void aLaterCommandReadsWhatWasNoted() throws IOException {
        Path file = folder.resolve("note");
        assertThat(note(file).read()).isZero();

        note(file).write(1L << 32);

        assertThat(note(file).read()).isEqualTo(1L << 32);
        Files.writeString(file, "{");
        assertThatIOException().isThrownBy(note(file)::read).withMessageContaining("delete it");
    }

    @Test
    void aNoteThatCannotBeWrittenHoldsUpNothing() throws IOException {
        RecoveryFile note = note(Files.createFile(folder.resolve("file")).resolve("note"));

        note.write(7);

        assertThat(note.read()).isZero();
        assertThat(err.toString()).contains("could not note");
    }

    private RecoveryFile note(Path file) {
        return new RecoveryFile(file, new PrintWriter(err, true));
    }
}
