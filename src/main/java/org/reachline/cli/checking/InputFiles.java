package org.reachline.cli.checking;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.reachline.cli.option.ConnectionOption;
import org.reachline.model.language.Sources;
import org.reachline.model.language.diagnostic.ModelException;

/** The files that a command reads: those that it names, the models below the folders that it names, and all that these import. */
public record InputFiles(List<Path> named) {
    public static final InputFiles NONE = new InputFiles(List.of());

    public InputFiles and(@Nullable Path file) {
        return new InputFiles(
                Stream.concat(named.stream(), Stream.ofNullable(file)).toList());
    }

    public InputFiles and(ConnectionOption connection) {
        return connection.name().map(this::and).orElse(this);
    }

    /** Whether a file is among them, under any name. It may have to read every model to tell. */
    public boolean contain(Path file) throws IOException {
        for (Path name : named) {
            for (Path input : Files.isDirectory(name) ? new ModelFolder(name).models() : List.of(name)) {
                // A pipe can be read only once.
                if (Files.isRegularFile(input) && (Files.isSameFile(input, file) || imports(input, file))) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether a folder would count a file as a model, whatever it holds. */
    public static boolean hasNameOfModel(Path file) {
        return ModelFolder.MODEL_NAME
                .matcher(String.valueOf(file.getFileName()))
                .matches();
    }

    private static boolean imports(Path model, Path file) throws IOException {
        try {
            for (String name : Sources.collectUpToFault(model).files().keySet()) {
                if (Files.exists(Path.of(name)) && Files.isSameFile(Path.of(name), file)) {
                    return true;
                }
            }
        } catch (ModelException _) {
            // What cannot be read imports nothing.
        }
        return false;
    }
}
