package org.reachline.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.reachline.cli.checking.InputFiles;

/** The one file that a command writes. It appears only when it is complete. The name {@code -} is standard output. */
public final class SingleOutput {
    private SingleOutput() {}

    /** Throws {@link IllegalArgumentException} if that would destroy an input, or a file of another kind. */
    public static void write(String option, Path name, OutputKind kind, InputFiles inputs, String text)
            throws IOException {
        new OutputPlan(inputs).addFile(option, ExportFile.pathOf(name), kind);
        try (ExportFile file = new ExportFile(name, kind)) {
            file.stream().write(text.getBytes(UTF_8));
            file.commit();
        }
    }
}
